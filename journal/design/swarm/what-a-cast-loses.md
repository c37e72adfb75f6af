# What a cast loses

Figures are simulated, and are means of the median laptop's time, unless they say otherwise. *The bed* is three shared cores of a busy machine.

## A camp at 300 Mbit/s

In [the full-size run](../testing/where-the-time-goes.md) 6.3% of packets were useless, and a gateway that fills its link leaves the cast 3%. We expected to find several percent to take back. **There was next to nothing.**

| One camp of 20, 1.5 GB, a gateway fed at 285 Mbit/s, one run each | Useless | The camp | The two |
|---|--:|--:|--:|
| Undisturbed | 3.0% | 64.4 s, 0.2 s after its gateway | |
| Two laptops are down for 15 s | 4.4% | 64.8 s | 78.2 s |

The floor is 2.7%, for the unluckiest of 19 in each segment. The rest goes to laptops that were down, in time that the cast has to spare. A slower gateway leaves more such time, which probably explains the 6.3%.
With work in hand the cast fills 99.7% of its members' links, and about 98.5% on the bed. So it keeps up with a gateway at 97%, and 12 GB need about 500 s.

Repairs by unicast would save about 2% where each laptop has a link of its own. They would cost the gateway 11% more packets, and a shared channel as much. That is by reckoning, and was not built.

## A caster that is late

A stall shorter than the queue of 37 ms costs nothing. A longer one idles the link, and the bucket then refilled only 36 ms. For these rows the simulator was patched to stop
all loops at once, at random, and to keep the times of arrival. The cast takes about 12.6 s undisturbed. In the last column it takes about 30 s, at 20 Mbit/s.

| | Stopped for 30% of the time, 20 ms on average | 40%, 50 ms | The caster, for 55 ms in every 110 |
|---|--:|--:|--:|
| As it was | 13.0 s | 15.0 s | 45 to 59 s |
| No beacons are believed from a caster that is late | | | 40.1 s |
| **And the bucket holds 60 ms** | 12.9 s | 14.5 s | 32.5 to 33.5 s |
| Instead, a late caster keeps half as much queue again ([patch](a-late-casters-longer-queue.patch)) | 12.7 s | 14.2 s | 30.5 to 41.7 s |

Twice the queue gained nothing in the second column, and 9% was dropped. The patch overflowed a queue of 100 ms now and then, which costs such a caster a third, and it makes others wait longer. So it is not kept.

Members took a caster's regular stops for an access point's beacons, and the cast fell to 3 Mbit/s of 20. Only the caster can tell the two apart.

The deeper bucket broke a test with stops of 25 ms. After one overflow the bucket was shallow, what it spilled passed for a lack of work, and the rate never grew again. Only an idle caster's spills count now.
The worst of 24 seeds went from 25.7 to 22.1 s, and drops from 5 to 8%.

## Losses in runs

Twelve laptops share 60 Mbit/s with their gateway's fetch of 30. With 30% lost in runs of 20, 23% of the cast was useless, and that took the channel from the fetch.
Segments take turns to spread a run, but a gateway passed each packet on as it came, and so had only a few.

**A caster that is still fetching now sends each segment no faster than if it had enough of them.** A backlog builds up by itself, and then they do take turns.

| Six seeds. With no loss it takes 20.5 s, and with independent losses 27.8 | Runs of 20 | Useless | Runs of 200 | Useless |
|---|--:|--:|--:|--:|
| As it was | 31.8 s | 23% | 36.2 s | 30% |
| No recoding | 32.7 s | 12% | 40.0 s | 29% |
| That, and first passes wait until eight are in hand | 33.1 s | 12% | 37.5 s | 25% |
| Each as if 8 took turns | 29.2 s | 11% | 35.3 s | 22% |
| 14 | 28.6 s | 7% | 32.9 s | 18% |
| As many as may take turns | 28.5 s | 6% | 32.9 s | 10% |

The third row failed because members asked for the waiting segments, which then went at once. The kept rule lies between the last two rows, and spreads a short bundle less.
Its constant is a compromise: theory says about 3, and 6 and 12 did equally well.

A run of over 512 passed for an outage, so runs of 200 seemed to lose 24%. Counting up to eight usual runs took twelve seeds from 34.4 to 32.9 s, mostly by one of them.
More spare packets at the end changed nothing for the median.

**Promise 5 is still missed with runs of 200,** at 30.4 to 37.8 s on ten fresh seeds. The gateway itself took 29.4 to 36.1 s in seven of them, and its camp about 2 s more.
In some the job changed hands. With runs of 20 those seeds took 28.0 to 29.2 s. Nine pairs were under 1.5, and one was 1.505.
On the bed, three pairs with runs of 20 gave 1.38 to 1.41, from 1.50 to 1.66. `radio` is unchanged at 1.48 on ten seeds, which is its floor: 1.43 for the loss, and 3.6% for the unluckiest of 40.

## The last members

- **The last member waited 4 s** for another cast, after one had ended because it was alone. It is now told why. A laptop that was down for 6 s ends 6.9 s after its camp, from 8.4, on nine seeds.
  If it misses both copies of that call it still waits for 2 s.
- **Members that had left still steered the pace,** as three of its five witnesses. Dropping them changed no time that we measured.

## A member that is far too slow

Four fast laptops and two with 5% of a core take 300 MB on the bed. The fast ones need 13 s, and the slow ones' processors 22 to 27 s. They take 30 to 45 s.

The limit on what such a member takes needed seconds to bite, and meanwhile its socket left each segment short. Each drop now costs credit too.

| | Before | After |
|---|--:|--:|
| The bed, five pairs: the last laptop | 40.4 s | 40.2 s |
| Written twice: the mean, and the most | 13%, 34% | 7%, 11% |
| Simulated, where logging is free: the last laptop | 33.6 s | 38.8 s |
| Logged there | 47% | 9% |

**So it writes half as much twice, and is no faster.** It reads about 1.7 packets for each that it uses, and one that it drops costs about a third as much. Only a filter in the kernel, on a lot in the clear, would save that.

| What failed | Result |
|---|---|
| The cast ends when unicast could give its members all that they can use | Other holders began it again. With that stopped too ([patch](slow-members-by-unicast.patch)), 31.8 s against 32.1, in three pairs on the bed |
| A member opens a segment only while its backlog is short | Next to nothing is logged, but 39 to 55 s against 34 |
| Each drop costs a whole packet of credit, and not 0.3 | 41 to 43 s against 38 |

## Other fleets

On seeds 92001 to 92024 of `bench/uneven --crowds`, with other changes of the day, the mean of the last peer over the bound went from 1.38 to 1.36. Two got slower by 0.12, and two faster by about 0.2.
`dozing`, `wifi`, `school` and `hangar` did not move beyond their noise. **Seed 92023 finishes neither before nor after.** Its 87 laptops fill 5.9 Mbit/s with control traffic from the first second, and have 2% after 275 s.
