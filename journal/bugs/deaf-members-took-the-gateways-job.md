# Members in a long run of losses took the gateway's job

**Found by** a fresh seed of `bench/uneven --crowds` (7224), while another change was being checked. 116 laptops on 7 Mbit/s lost 30% in runs of 64, and took 1.45 to 2.3 times the bound.

**Cause.** A member that heard nothing for a second took its caster for dead. It heard no rival either, so it came first, and began to fetch and to probe. Each probe paused the whole crowd, and a dozen did so in the first ten seconds.

**Fix.** One that has heard no call since it came first waits 3 s. When a caster really dies, all stand at once and hear each other.

| Six seeds | Before | After |
|---|---|---|
| The share delivered after 40 s | 0.08 to 0.30, mean 0.22 | 0.26 to 0.39, mean 0.32 |

A camp whose gateway is killed took as long as before on eight seeds of nine, and 1.3 s longer on one.

I first suspected the rule for gateways that lag, but nobody lagged in the trace, and the earlier build varied as much.

**Test.** `Electing.WaitsWhileThisPeerHearsNobodyOfItsCrowd`.

**What is left.** With runs of 200, a lucky member passes for wired, and the job moves two or three times in the first seconds. In one trace that cost about 1.5 s.
