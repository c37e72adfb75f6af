# News costs what changed

## The problem

Each new neighbour was told of every bundle, in 600 bytes to a round trip, and each contact of every head, oldest first. Telling the newest first had already
cured the crowd of 40 bundles. What was left: control traffic was twice that of a young fleet, and a contact heard of a new head only after the whole past.

## The design

Two neighbours talk only about the names on their `Agenda`. A name gets there if either side seeks or names it, or if their heads may differ there.
With up to four such names nothing is compared, so a fleet of one bundle runs exactly as before: the same seeds gave the same times and bytes.

The digest is of the heads that a peer *knows*, not of what it holds. So two peers agree in mid-update, and so do relays and machines with `only`. Whoever lacks something asks by naming it.

A rough digest has 4 bytes. A fine one is the rows and columns of a square, 256 bytes for 500 names, and finds d differences with about d * d / 2 false ones. Contacts use the same in their news.

Considered, and not built: a mark for each name (1.5 kB at each turn), one row of buckets (16 heads for one difference), and a tree of ranges (a round trip for each level).

## Figures

Simulated with `tests/sim/old_fleet.hpp`: 600 ms, 20% loss, all restarted 30 s before, and then 100 kB with priority 9. One seed each. The bytes are the control traffic of the first 30 s, for each laptop.

| Laptops | Bundles | Before | After |
|---|--:|--:|--:|
| 100 that reach each other | 1 | 8.1 s, 301 kB | 9.8 s, 343 kB |
| | 40 | 8.9 s, 600 kB | 6.6 s, 392 kB |
| 100 that reach only the hub | 1 | 16.4 s, 60 kB | 13.1 s, 133 kB |
| | 40 | 13.9 s, 125 kB | 12.1 s, 162 kB |
| 50 that reach only the hub | 1 | | 10.9 s, 130 kB |
| | 500 | | 11.3 s, 218 kB |

"After" also has other changes of that day, and restarted laptops that ration nothing. That is probably what raised the bytes of a fleet with one bundle, since the digests alone left them as they were.

With real processes, 40 laptops that reach only the hub and have 500 bundles took 11 to 21 s (six publications, on two or three shared cores). With one bundle of 200 kB they took 8.6 and 11 s, and with 100 bundles 8.7 and 8.8 s.
The gap was not traced. 100 laptops with 500 bundles need more than those three cores just to idle: in the one such run, beside other work, 6 had the orders after 200 s.
A hub still owes a "first copy" of all that it ever published, at each publication. With 400 bytes of past it took 6 to 7.6 s, so that may cost 2 or 3 s.

With the threshold of four set to 0, so that every fleet compares digests, 40 fresh mixed seeds passed.

## Newcomers

20 new laptops that reach each other, 199 withdrawn bundles and a job of 5 MB, one seed. With no past, the job takes 16 s and 256 kB of control for each.

| Change, added in turn | The job | All heads | Control for each |
|---|--:|--:|--:|
| Digests | 14 s | 52 s | 7.7 MB |
| Each neighbour tells the past in an order of its own | 14 s | 32 s | 6.5 MB |
| A new version hastens no report while the notes are full | 15 s | 38 s | 2.7 MB |

The guess that the order would cut the bytes tenfold was wrong. Most were urgent reports that only repeated the same 600 bytes.

## What a restart does

A starting peer finds its heads one by one, so its first digests are of a part, and it sends another after every few. The false suspects of that time can use up a hub's budget for news, which takes a minute to refill.
With 10 laptops and 60 bundles, 15 s after all had restarted, orders took 4.8 s against 2.8 s (means of 12 runs): the hub's marks waited for the budget. Answering a head that says "lacking" at once made that 4.0 s.

## What is left

- A newcomer with one neighbour hears of about five heads a second at 600 ms, since notes have a window of 600 bytes. 500 bundles took 92 s with real processes. The urgent and the newest come first.
- Much of a peer's upkeep walks all bundles. With 500, an idle laptop took 2.6% of a core and 56 MB, against 0.1% and 24 MB. No function has over a tenth of that.
