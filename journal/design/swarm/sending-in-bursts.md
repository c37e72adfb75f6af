# Sending in bursts

**Problem.** One parent could not fill a gigabit, one process could not send more than one core's worth, and each packet
was copied three times between its mixing and the kernel. The figures are from a shared Xeon guest of 32 cores with GFNI. Its load was
between 20 and 80 throughout, so processor time can be trusted and rates are lower bounds.

## The beat capped the rate

A poll sends one child at most four batches of 64 packets. The rest that followed was the time of 256 packets *at the present
rate*, so the rate could never rise.

| Option | `gigabit` of the link bed, last / bound | Verdict |
|---|---|---|
| Four rounds, then a rest | 4.42; simulated with 600 MB, 4.31 | What we had |
| Sixteen rounds | 1.43, in a prototype on another machine | It only moves the cap |
| No limit on rounds | Not built | Input would go unread, and all packets would carry one old stamp |
| No rest while packets are due | 1.11, and later 1.10 | Chosen. The rate controller needed no change |

## Bursts

The protocol gives the wire a `link::Burst`: a count, a size and a function that fills slots. The session wraps it in one that seals.
The simulator runs it at once, and the daemon in its send buffer. All of a burst are of one size, so sparse and dense mixes are two bursts.
That needs no list of places, and is what a segmented send wants anyway.

By itself it gained little: a source on loopback went from 1.77 to 1.67 ms/MB on its loop (one pair). Its worth is that a burst of a
whole blob owns what it reads, and so can move to another thread. A recoded one reads a decoder that changes, so the loop makes it.

## Threads

| Option | Verdict |
|---|---|
| Each child is tied to one thread | The prototype. Six children on seven threads balance badly, and the table of children grows |
| One queue, from which a thread takes the first job whose address nobody is sending to | Chosen. Order is kept, and threads start only when a backlog calls for them |
| A second cipher context for each connection | Not needed. One lock for each burst is enough, and 16,384 contacts need no more memory |
| An unbounded queue | The prototype sent 1.29 copies, since children took the wait for loss. The loop now waits at 1,024 packets for each thread |

The threads are used while the loop and its sending together take over half a core. Counting the loop alone would switch them off as soon
as they had relieved it. Finished jobs go back to the loop to be freed, since the process has one heap.

Six real children took 11.2 Gbit/s (one run, with every copy exact). The hub used 3.8 cores: 0.22 ms/MB on the loop, 0.48 reading and 2.02 sending.
One loop alone had sent 4.5 to 4.8. With Libgcrypt's cipher and strips, sending fell to 1.4. `bench/hub --mb 1000` then gave 11.1 and 13.8 Gbit/s on eight cores, and 3.2 for 5a6e004d between them.

## Mixing less

| Change | Relay, GFNI | Relay, SSSE3 |
|---|---|---|
| Strips, and each packet of an unfinished segment passed on once as it came | 10.38 to 10.33 ms/MB | 15.18 to 14.21, and 13.74 to 13.25 |

They were measured together. Both apply only where an end is weak, or the sender sends over 48 Mbit/s. Strips waste 0.2% of the packets.
Passing on at every rate failed the test of pollution, and on ten seeds with two kinds of lie, 6 of 20 runs took 66 s or more where none had.
I took that for an effect, and was wrong: on twenty more seeds it was 5 of 40 either way, with means of 59.7 and 59.6 s. The limit to high rates stayed,
since at low ones mixing is a small part of the work.

A packet is passed on only if it arrived after the request, or the child had none of its group. Otherwise the child may have it from a sibling.
My first version forgot the packets that had been recoded before a sender became fast. It passed those on too, and a gateway near the limit
wasted 0.64% in the matrix's `sites/slow_parents`, where it now wastes 0.10% as before.

**What did not help.**

- Prefetching a group's symbols. On AVX2, 40 sparse and 3 dense mixes of a cold group take 34 µs with or without it. That is 21 GB of
  products a second, and only uncoded packets would need fewer. A laptop's mixes have 15 terms on average.
- Letting the cache of plain blobs take all spare memory, in place of 12 MiB. Side by side in `weak`: 10.54 and 10.85 ms/MB against 10.53 and 10.81, for 40 MB more.

## Memory

Each child could hold 40 MiB of blobs, and the cache 76. Now all uploads share what the pieces leave of the peer's budget, and the cache gets what
they leave, from 16 to 48 MiB. Two floors keep that from limiting speed: each child may hold two blobs, and a hub half a second of its rate.
So a hub with one or two thousand children at once took 900 to 1,400 MB.

## Two thousand children

`bench/hub --light 2000` runs real `Node`s that keep no payloads. With a thousand at once the loop was saturated, and the rate fell to 1 Gbit/s. Much of that
was work that walks every child: sorting them for each round, counting them for each request, comparing each young path with all others, and the upkeep every 2 ms.
Those are now bounded, and a beat lasts at least 6 µs for each neighbour. The changes were measured only together.

| Children, and the hub on eight cores | Rate | Loop, ms/MB | Sending | Refill after a kill |
|---|---|--:|--:|---|
| 2,000 at 100 Mbit/s, seconds 8 to 16, at a load of 38 | 12.8 Gbit/s | 0.40 | 1.46 | 5.0 s |
| The same with six real ones, seconds 32 to 64 | 6.4, swinging from 2.4 to 12.2 | 0.64 | 1.49 | 0.7 s |
| The same again, seconds 20 to 40 | 8.4, swinging from 4.4 to 23.6 | 0.47 | 1.54 | 3.7 s |
| 2,000 at 5 Mbit/s, at a load of 67 | 2.1 | 1.76 | 1.72 | Not run |

One run each. In the second and third, the threads waited for a core longer than they ran, so only idle cores can show whether it holds 10 Gbit/s. A refill is to nine tenths of that run's rate, or of 10. The light
children mostly wanted segments that were in memory, so reading cost 0.03 ms/MB, where it costs real ones 0.5.

A restarted hub dials the contacts that it saved, which it does once a minute. In the first run it had saved few, and the rest took 3 s to dial it.
A reply to datagrams for unknown connections would be quicker, but a peer must stay silent to strangers.

**What is missed.** Children so slow that thousands are needed at once. Their reports and short batches would limit one loop to about 4.5 Gbit/s, and a fifth of that work is
membership's. That needs several loops over one store.

## Distance from the floor

A relay at 300 Mbit/s took 8.95 and 8.43 ms/MB beside 11.79 and 10.99 for 5a6e004d, with that day's other changes. That is 0.76 of it, where the aim was half.
Its source took 0.73. Of a source's 4.1 ms on AVX2, mixing is 0.9 against a floor of about 0.7, and the kernel 1.1. The link bed's device has no offload, so the kernel cuts up,
copies and sums every segmented send itself.
