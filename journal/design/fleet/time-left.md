# The fleet's time left: report rates promptly, and expect laggards to catch up

**The problem.** The time left was the largest of each peer's bytes left over its reported rate. It should be within a quarter of the truth after
the first tenth of a push. It started 2 to 10 times too long. Recording the page's JSON each second showed three causes:

1. A peer sent a new rate only every 12 s, or after a change of 2.8 times. So a rate from the middle of its ramp stood for 12 s.
2. The largest of thousands of noisy estimates is the deepest dip of the moment. Laggards speed up again, at the latest when others finish.
3. Progress reaches the watcher about 2 s late, which matters near the end.

**The rules.** A peer's rate is a mean whose memory grows with the download's age, up to 4 s for a rise and 16 s for a fall. It is sent when it has moved
by a step of 19%. A peer that is not held by its own link, cap, processor or disk is taken to go at the fleet's median rate, or at its gateway's if that is
held by its own link. Then 2 s are taken off.

**Real peers on loopback,** mostly with 30% loss, one run each of 51 to 78 s. The table has the share of seconds within a quarter, and the worst ratio to
the truth, from a tenth delivered until nine tenths of the time.

| Fleet | Before | After |
|---|---|---|
| 50 at 1 Mbit/s | 37%, 2.52 | 94%, 1.42 |
| 6 at 8 Mbit/s | 63%, 1.99 | 100%, 1.24 |
| 5 at 8 Mbit/s and one at 2 | 58%, 2.73 | 88%, 1.30 |
| 12 at 1.5 to 8 Mbit/s, with round trips of 20 to 600 ms | 79%, 1.80 | 98%, 1.32 |
| 10 behind a capped source | 44%, 2.06 | 100%, 1.20 |
| 3 sites of 5 | 38%, 2.78 | 97%, 1.30 |

Counted from a tenth of the *time*, the first fleet still starts at 4.7 times, since its peers are then still speeding up. The others start at 1.3 to 1.5.
In these small fleets the first rule gave most of the gain.

**Large fleets, replayed** from the logs of real peers, from a tenth to nine tenths of the time. The logs do not say what held each peer, so the
replay lets every laggard catch up. The product does that for fewer, so its figures lie between the second row and the last.

| Rule | 576 of 5,000 peers at 1 Mbit/s | 362 of 400 peers in camps, with kills and cuts |
|---|---|---|
| Before | 23%, 6.8 | 19%, 7,900 |
| The new rate alone | 25%, 4.3 | 42%, 5.8 |
| The fleet's median alone | 96%, 1.53 | 63%, 0.70 |
| The new rate, and the median of the peer's own site | 100%, 0.86 | 42%, 5.8 |
| **The new rate, and the fleet's median** | 100%, 0.86 | 100%, 0.79 |

A peer's rate changed 10.2 times in that download in place of 8.1, and 9.2 times in place of 9.1 in the camps.

**What lost.** Our first guess was each peer's mean since its start. It was never within a quarter, since it remembers the slow start. Each peer's best rate so far
was within a quarter for 25% and 75% of the time. The site's median looked the safer choice, but whole sites lag together.

**What still stands.** A laptop whose senders are slow for good, or a site whose radio is, gets too short a time until most others have finished. A peer in a
dip sometimes calls its own link full, and then counts at its own rate. Nothing foresees an outage, or the time of an `on-complete` command.
