# A capped box lost the gateway's job for good

**Found by** a model working on gateways. Four lossless laptops outscored a box with `--down 20mbit`, though their way out was 1 Mbit/s. The camp had a fifth after 60 s, where the cap allows all in 40 (simulated).

**Cause.** Only a gateway that had lagged could come back, and a cap loses the election sooner. Once back, it lost again to each member's one more go.

**Fix.** A gateway that uses a fifth of its cap remembers what it delivered, however it loses the job. One that has been missed is scored as if its uplink were ample. The camp is then done within 75 s.

**Test.** `LaggingGateway.ComesBackAndStaysIfTheOthersWayOutIsFarThinner`.
