# After a tiny bundle, the next one crawled for good

**Found by** a model testing uplinks. After 1 kB on a LAN, 20 MB came at 115 kB/s.

**Cause.** The gauge saw that a flow had news, then dropped that flow as stale, and divided 0 by 0 for the round trip. The ramp kept that value.

**Fix.** Stale news is no news. The checked builds assert that each reading is a number. The 20 MB now took 1 s.

**Test.** `tests/rate/gauge_test.cpp`.
