# Two quick versions jammed a chain of relays

**Found by** a model testing the core, with three relays, and then by seed 12 of the fault suite behind relays, which unrelated changes of timing had turned.

**How it showed.** The camp never finished. It turned between the two versions every 10 s, and told its relay of no need.

**Cause.** Each version waited for a patch that no relay had any more. That is given up after 10 s. But the wait also counted as 10 s in which nothing came of the version, so the peer
turned to the other one before it had asked for a segment. Each turn began the wait again.

**Fix.** A version that a relay offers does not starve while it waits for its patch.

**Wrong guess.** The finder and I both blamed the relay's window, full of orders that could not finish. A trace of the relay showed an empty window and no needs.

**Tests.** That seed, and `ChainsOfRelays.PassOnACorrectionThatFollowsAtOnce`, which was an expected failure. Seeds 1 to 120 behind relays pass.
