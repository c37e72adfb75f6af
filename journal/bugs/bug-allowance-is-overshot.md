# An allowance was overshot by what was lost or on its way

- **Found by:** a model testing uplinks and metering.
- **How it showed:** 17 MB of 10 at 600 ms, 10 of 5 behind a proxy, and twice the bill at 50% loss.
- **Cause:** Bytes counted only as they arrived.
- **Fix:** Requests ask for no more than is left, and each arrival is charged with its share of the loss.
- **Test:** `WhatIsOnItsWayCountsTowardsTheAllowance` and `AnAllowanceCountsLostPackets`.
- **Cost:** Packets that are lost before the metered link are charged too.
