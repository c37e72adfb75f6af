# A sound wired box blamed its own downlink

**Found by** a model testing [the change that brought it](gateway-with-a-thin-downlink-kept-its-job.md), before any release.

**How it showed.** In one team of the link bed's `teams`, the box gave its job to a lossy laptop in five runs of twelve. The camp then took 33 to 36 s, and otherwise 27. Four teams took 1.58 times the bound, and take 1.23 with the fix.

**Cause.** A member's probe is also held by the channel, or by that member's uplink. If that was within a quarter of the link's rate, the box took it for its own port.

**Fix.** The rule is off for a gateway that may be wired.

**Test.** `LaggingGateway.StaysIfItIsWiredAndMembersSendNoFasterThanTheLink`.

**Cost.** A gateway that loses nothing and has a thin downlink keeps its job, as in 0.4.0. That is an expected failure beside the test.
