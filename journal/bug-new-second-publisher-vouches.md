# `--exit-when-complete` gave 0 on the word of a peer that could not know

**Found by** a model testing the network.

**How it showed.** A camp's machine had published one bundle. The office published a new version of another while the camp was off. A laptop in the camp
then gave 0 on the old version within a second, in 9 of 9 runs. So it did, in 6 of 6, beside a relay that had just started and was still looking up
the office's name.

**Cause.** One flag said that a peer had published some head, and made it a witness and a source for all. And a starting relay waited only for
those first contacts whose addresses it had.

**Fix.** A peer speaks as the publisher only if it has published every head. One that has published some passes on a source's word like any relay, and
asks its first contacts for that. It still serves an asker with no first contacts, or a fleet on one LAN with two publishers could never give 0. A name with no
address counts as a contact that has not answered. Publishers now wait for their first contacts after a start too, since a colleague may have published meanwhile.

**Tests.** In `tests/system/test_exits.py`, `test_the_publisher_of_one_bundle_does_not_vouch_for_another` and the test of a contact's name fail without
the fix. `test_a_fleet_with_two_publishers_confirms` guards the true 0.

**Cost.** A publisher with a first contact that is off confirms nothing in its first 15 s. Where several machines publish, a laptop that has first contacts
needs one of them to be up.
