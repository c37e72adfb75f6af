# A version that no first contact took never reached a laptop that had only TCP

**Found by** the fault suite (mixed seeds 267, 31378, 31513, 31742, 41112, 41131 and 770002), and by a model that recorded histories.

**How it showed.** A trial, or a bundle that the first contacts' `only` left out, stayed at "no holder" for good. So it did between two NATs that change ports.

**Cause.** Streams lead only to first contacts, and a machine passed on only what it installed. The search found the holder, but the two could not connect.

**Fix.** A machine between them [relays the version](../design/swarm/go-betweens.md).

**Test.** `Audience.ATrialCrossesTwoNatsThatChangePortsAndIsOtherwiseNotRelayed` and the two after it, `WithNoWayToAHolder/MixedSeed`, and
`test_a_first_contact_passes_on_a_trial_between_two_laptops_that_have_only_tcp`. The mixed seeds no longer add the office to a trial that has to cross such NATs.

**Cost.** Such a version begins about 6 s late for each machine between. That machine uses up to 64 MB and the version's index while it relays.
