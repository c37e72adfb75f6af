# A gateway whose own downlink was thin kept its job

**Found by** a model working on gateways. With a third of the others' rate, it cost its camp 97 s for 34.5 (simulated).

**Cause.** It could not tell its own port from the site's link, and members on a cast do not challenge.

**Fix.** If its cast's train was half as fast again as batches from outside, it asks members for probes. One that comes faster than those batches settles it. If three come no faster, it lags.
With a sixth to a half of the others' rate, the camp then takes 36 to 44 s.

**Tests.** `LaggingGateway.GivesWayIfItsDownlinkIsThin`, and `StaysIfOnlyTheCampsLinkIsThin` for the other side.

**Cost.** As a rule one probe of 18 kB for each cast. A new meaning for an answer with a count of 0.

**What failed.** Going by the queue that members' reports meet needs no message. But a queue that stood before the members came was hidden (67 s on one seed of four), and 3 ms of jitter passed for a queue.
Probes are unsure in jitter too, so the rule is off there.
