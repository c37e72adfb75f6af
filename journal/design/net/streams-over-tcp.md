# Streams over TCP

Figures are from real sockets on the link bed's switch: 40 MB at 10 Mbit/s, as time over the bound, from the peer's start. They are single runs unless a range is given.

**The problem.** Behind a network that passes no UDP, nobody finished. With UDP policed to 128 kbit/s, a laptop would have taken 83 times the bound (extrapolated from 50 s).

## Where a stream sits

| Option | Verdict |
|---|---|
| Hide it under the socket, and keep the address | The rate controller would carry its picture of one path over to the other |
| A field of `link::Local` | Membership and the census would need to know of it, to dial by it |
| **A number in `link::Address`, never sent** | A stream is one more address of a first contact. A change of way is a new connection, with fresh measurements. Gossip passes the plain address on, so a camp's laptops still meet |

## The library

| Option | Verdict |
|---|---|
| libevent and wslay | Debian 12 has no static wslay, and both HTTP exchanges would need a parser of ours |
| **Boost.Beast** | Headers only, so the static and arm64 builds need nothing more. One file includes it. We wrote no parser of network bytes |

The listener speaks only TLS, also behind a web server. That halves the templates, and nginx needs one letter more.

## Lanes

| Change | 100 ms, 30% | 600 ms, 30% | Note |
|---|--:|--:|---|
| 2 lanes, 12 once data flows; streams after 3 s | 1.39 to 1.42 | 1.95 to 2.1 | The extra lanes took 5 s to open |
| 12 as soon as the first contact speaks; after 2 s | 1.36 | 1.91 | |
| 24 lanes | 1.33 (20 lanes) | 1.67 to 1.73 | On a clean link 26% of segments were sent again |
| The dialler replaces a lane after 3 s of silence | | 1.96 | Lost. The kernel's timeout of 12 s does the job, so the code went |
| While a lane's round trip shows a queue, only three lanes fill | 1.27 to 1.32 | 1.63 to 1.93 | 5% sent again in the first 10 s on the clean link |
| The same, with up to 40 lanes | 1.29 to 1.34 | 1.67 to 2.08 | Lost |
| The same, and no lane has more than twice the mean in flight ([patch](streams-over-tcp-even-lanes.patch)) | 2.14 | 1.90 to 2.28 | Lost. The rate ran down over time |
| **The queue is judged by the best lane in use** | 1.34 | 1.63 to 1.76 | Lost acknowledgments had passed for a queue |
| No such rule at all | 1.32 | 1.66 to 1.69 | At 2% loss the link's queue dropped 42% of what was offered, against 21% |

The receiver first asked 8 s ahead. Counting the packets that are overtaken, and asking 1 to 3 s ahead, did as well.

## Policed UDP

The first rule went by the gauge's rate and verdict. Under a policer those swing between 1,250 kB/s and nothing, so it never fired. It now goes by the bytes that
arrive, and at first asked only for heavy loss or a full link. Beside an overloaded hub, 40 of 120 laptops then made a needless trial. So it needs a policer's own sign, which is
over 60% loss with no queue, or else packets' spacing that shows a thin link and ten minutes still to go.

After the switch the rate often stuck at 600 kB/s (2.2 to 2.3). We blamed the lanes, wrongly. The source still promised the rate that it had found by UDP,
and a child drops a parent that promises under 2% of what arrives. A child by stream is now promised its grant: 1.26 to 1.31.

## The result

| Case | Runs | Goal |
|---|--:|--:|
| 100 ms: no loss; 30% | 1.23; 1.27, 1.35, 1.36 | 1.25 |
| 600 ms: no loss; 30% | 1.43; 1.72, 1.81, 1.83 | 1.7 |
| Policed UDP | 1.24, 1.25 | 1.5 |
| The link bed's `tcp-only` | 1.54, 1.61 | 1.6 |
| Its copies for each camp: the ship; the others | 1.28, 1.34; 1.14 to 1.17 | 1.25 |

So 30% loss costs 1.5 to 1.6 times the clean run at 100 ms, and 1.7 to 1.8 times at 600 ms.

## What remains

BBR overflows a short queue, so a stream is a poor neighbour. About 4 s pass before the first byte, which is a tenth of these runs. A proxy at the camp costs little (1.31 and 1.38 at 100 ms and 30%). Behind nginx that link took 1.91 and 2.05,
probably because its buffers hide which lanes are stalled.
