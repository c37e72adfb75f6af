# Open bugs of rates, gateways and ways in had no tests

Models that tested links, limits and damaged disks found these with real processes. None is fixed. Each now has a test that is expected to fail:
`tests/sim/open_*_test.cpp`, `tests/system/test_open_ways.py`, and `open_*_test.cpp` in `tests/host`, `tests/publish` and `tests/store`.

Each simulator and system test was also run without its trigger, and the promise then held. A simulator test searches seeds until one shows its bug,
so a change in the peer's timing does not make it pass.

What failed at first:

- Relays did not jam while each version had wholly new bytes. They did once versions shared most of them. The simulated jam seems to end within minutes, where the real one did not.
- A crowd on TCP that arrives all at once is served. It is rationed only if it arrives one by one, each from a site of its own.
- A camp stayed on a capped laptop's cast in 2 of 24 seeds after an outage of 16 s, and in most after one of minutes.

The test of a slow disk shows only the cause, which is the size of one sync, since a disk in memory takes no time.
