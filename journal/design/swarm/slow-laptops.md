# Laptops that are far too slow for their links

**Problem.** One source and three strong laptops, all at 250 Mbit/s and 30% loss, took 1.18 times the bound for 300 MB on the link
bed. With three more laptops that had 5% of a core each, the strong ones took 1.30 and 1.37. The simulator agreed: 15.7 s became 18.2.

A slow laptop already served few children. But it still asked the source for the rarest segments, which it could not pass on. So the source
sent those twice, and its uplink is what the strong ones were waiting for.

| Option (simulated, the last strong laptop, four seeds) | Seconds |
|---|---|
| No slow laptops | 15.5 to 15.9 |
| With them | 17.7 to 18.7 |
| A strained peer reports no uplink, so that the source takes it for a poor carrier | 17.7 to 18.7. That rule seldom applies |
| It reports no need, so that it weighs least | 17.6 to 18.6 |
| It asks no complete holder while a parent that is still fetching has more than it has | 16.0 to 17.1 |
| The same, on four other seeds, where the parent must have over twice as much (chosen) | 15.8 to 16.6, from 17.0 to 18.0 |

Asking for twice as much keeps the rule out of fleets in which all are equally slow. With a quarter more, `weak` at 30% of a core was
already unchanged (15.6 s), and three strong laptops among seven slow ones took 16.0 to 18.2 s instead of 16.6 to 19.5. The rule corrects
itself: a peer that is fed too little by relays is no longer strained.

## A socket that overflows

On loopback, with no loss, a receiver held to SSSE3 was sent 2.15 copies. A backlog in the socket counts as a queue, but at gigabits the whole
socket holds a few milliseconds, which rate control allows. What it dropped passed for random loss, so the parent sent more. The small
buffers that an unprivileged peer gets should bring that about at far lower rates, though we did not measure it.

A busy peer now reads its socket's count of drops four times a second. If over 2% were dropped twice running, it grants only what it has
been reading, and then lets that limit rise ever faster (`node::Overrun`). At first once was enough. A laptop that stalled for a moment then held
itself to 85 Mbit/s of 300, and took five seconds to recover. The figures below are from that first rule.

| One pair, with no loss | Before | After |
|---|---|---|
| Simulated: 2 GB at 10 Gbit/s, to a peer that can read 333 MB/s | 7.06 copies, 12.5 s | 1.30 copies, 7.2 s |
| Loopback: 2.5 GB on four busy cores, one run each | 1.50 copies, 17.6 s | 1.20 copies, 18.4 s |

## Where all are weak

In `weak`, eight laptops have a fifth of a core each. Once a laptop's work for each MB was near what its link allows, the last one still ended
up to 5 s after the median one. It had served as much as the others, and a laptop that is behind cannot catch up, since its link is then the limit.
Meanwhile the three sources were idle for a quarter of the time.

These are single runs of 600 or 800 MB, on four cores of a busy machine. The cost of a MB moved between 8.1 and 9.6 ms with the machine's load, so they
show a direction only.

| Change | Copies from each source | From the first laptop to the last | Last over the bound |
|---|---|---|---|
| None | 1.27 to 1.51 | 6 s, in both runs | 1.36, 1.42 |
| Four parents instead of ten (400 MB) | 1.12 | Not noted | No gain, and no less work |
| A weak parent's grant weighs 0.25 or 0.3 | 1.41, 1.42 | 4 s | 1.31, 1.43 |
| A weak peer serves less while it is behind the mean of those that still fetch | 1.25 | 2.4 s | 1.33 |
| Both | 1.11 to 1.32 | 0.4 to 3.8 s | 1.20 to 1.43 |
| And a weak child does not make a source's uplink count as scarce (kept) | 1.70, 1.71 | 2.6 and 4 s | 1.31, 1.32 |

The last change undoes a mistake. A source took its uplink for the fleet's limit, and refused second copies, while the laptops' processors were the limit.
A laptop now sends 0.87 MB for each that it gets, instead of about 1.0. The old rule for serving less, which applied only where under half of the neighbours were
weak, is gone.

## More solvers

On loopback, a receiver held to SSSE3 without SHA instructions had its one solving thread 97% busy, and its loop did the rest. Solving now takes
further threads while tasks wait. On four cores, 1.5 GB took 7.8 s instead of 11.0 (one run each, with the source on the same cores).

**A quicker look at the socket.** With looks 250 ms apart, the source sent 1.50 copies before and between the limits. With 150 ms it sends 1.36 to 1.40, on four seeds.
