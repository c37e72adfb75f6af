# A gateway that had faded was noticed up to 3 s late

**Found by** the matrix's `sites/gateway_fades`, when a change to the reported phases changed its dice. Before that change it missed its
limit of 72 s on 31 of 300 seeds, and after it on 37.

**Cause.** The runner-up looked at the gateway's rate only once in each patience.

**Fix.** A rate that has been steady and then halves is looked at at once. The median fell from 68.0 s to 65.8 s, and the 90th percentile
from 72.4 s to 69.5 s, on 200 seeds.

**Test.** That case, and `Challenges.AGatewayThatFadesIsLookedAtAtOnceButNotAgainWhileItsRateFalls`.

**Cost.** A short dip can bring a probe of the gateway that it did not bring before.
