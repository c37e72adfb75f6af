# A holder's memory grew with its crowd, past 2 GB

**Found by** a model that looked into the full-size run. 250 thin laptops took their first contact to 595 MB, and 1,500 light children to 2.8 GB.

**Cause.** Each child could keep two whole segments in memory, whatever the budget said.

**Fix.** Past a ceiling, an upload keeps [only its next groups](../design/swarm/excerpts-for-a-crowd.md), which has the figures and the cost.

**Tests.** `tests/serve/crowd_test.cpp`, which took 240 MB with the ceiling lifted, and `tests/store/group_reads_test.cpp`.
