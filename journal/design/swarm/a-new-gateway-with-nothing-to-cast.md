# A new gateway with nothing to cast

## The problem

On a cluster, 40 camps of 20 laptops fetched 4.5 GB through links of 300 Mbit/s that lost 30%. In three camps that we looked at, a laptop took over as the gateway in mid-bundle.
It fetched 24 MB/s at once, but its cast gave 1 to 10 MB/s for 25 to 85 s. One camp fell 1.5 GB behind its gateway. A cast is no faster than the fetch, so that is never made up.

## The cause

A report names the segments of which a member has nothing, in at most 64 runs. Those were always the first 64. A caster sends only what it has heard to be wanted.

The first gateway hears one run, which is the whole bundle, and remembers it. But it fetches in any order from a window of at least 256 segments, so in mid-bundle its members lack many short runs.
Its successor heard only of the lowest, and went on fetching from the whole window. Most of what it got seemed to be wanted by nobody, until the lowest holes happened to be filled.

The test of a take-over had too few segments to show this.

## The rule

While the caster is still fetching and the runs do not fit, a member tells the first 32, and 32 that it draws from all the rest. One report is enough to mark a segment that the caster has yet to fetch.
The first 32 are alike in all reports, so the vote on segments that it holds still works. The drawn ones differ each time, so they claim held segments only while the plan has under 96 claims.
No format has changed.

These are single pairs in the simulator, with small segments and a link of 40 Mbit/s. The gateway is killed in mid-bundle.

| | The slowest laptop's useful packets a second, over the next cast's seconds 2 to 8 | Its gateway's | Until all data has come |
|---|--:|--:|--:|
| Eight laptops on a channel, 120 MB, no loss | 200 to 500 → 2,600 to 3,400 | 3,400 | 37 → 30 s |
| Ten, at 20% loss | 200 to 300 → 2,400 to 2,700 | 2,700 | 44 → 37 s |
| Twenty on a switch, 150 MB, 30% loss | 0 to 300 → 1,800 to 2,000 | 2,400 | 81 → 59 s |

`Gateway.ThatTakesOverInMidBundleCastsAsFastAsItFetches` fails without the rule, where a member gets 11% of what its gateway does. The rule was not tried on real processes before it went in.

## Wrong guesses, and what was not built

- We first suspected the pace, since a false overflow had [cut it before](what-holds-a-camp-back.md). But the logs had whole seconds with no packet, beside seconds near the full rate. No pace does that.
- The caster could take all that follows a full list as wanted. That is less code. But a gateway that lacks what its camp has, such as one with no older version during an update, would then cast all of it.
- Each report could begin at a random place. Members would then vote on different segments, and none would get half of the votes.

## What is left

- This probably does not explain the slow casts on `radio` with no loss, since it needs a cast that begins in mid-bundle. Those were not looked into.
- In one camp the cast ran at its full rate for some seconds with nothing new for the member that we looked at. That began as killed laptops came back, and we take it for their catching up. It was not traced.
