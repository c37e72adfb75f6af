# The loop, the socket and the processor

The targets were 8 ms of processor time for each MB that a relaying peer delivers at 100 Mbit/s, under 0.5% of a core when
idle, and 2 Gbit/s for one pair on loopback. The rate control works from one-way delays, so batching must not blur
receive times.

All figures here are from real processes on a virtual machine with 32 cores of an AMD EPYC that other work kept at a load of
30 to 65. Every wake-up there finds cold caches, so compare them only with their neighbours in a table.

## One wake-up a millisecond, with the kernel's time stamps

Waking for each datagram is the obvious loop. Instead, under steady traffic the loop stops watching the socket, and rounds
its timers up to one turn a millisecond. Each datagram is handed over with the time at which the kernel received it
(`SO_TIMESTAMPNS`), so neither the rest nor a long decode shows as queueing delay. The stamp is a calendar time. Only its age
is used, clamped between the previous datagram's time and the present, so a jump of the date is harmless.

`kestrel demo --size 100MB --peers 6 --rate 143mbit`, one run each:

| Rest | ms for each MB | Context switches | Last peer over the bound |
|---|--:|--:|--:|
| none | 52.0 | 332,000 | 1.17 |
| **1 ms** | 26.1 | 72,000 | 1.17 |
| 2 ms | 23.2 | 43,000 | 1.18 |
| 4 ms | 23.3 | 34,000 | 1.28 |

Two milliseconds is a tenth cheaper. We kept one, because the pacer's bucket held 3 ms, and a laptop that oversleeps would
then lose sending time, which may be what the last row shows. A turn that moves over 64 datagrams shortens the next rest, so that a stock
208 KiB socket buffer does not overflow. The rest later became 2 ms, with deeper buckets: see [real-sockets.md](real-sockets.md).

## What else mattered

`kestrel demo --size 500MB --peers 1 --rate none --loss 0 --rtt 0`, both processes together, two runs each:

| Change | ms for each MB |
|---|---|
| As built | 8.6, 8.7 |
| No segmented sends (GSO) | 12.6, 13.6 |
| No joined receives (GRO) | 10.7, 10.7 |
| No rest | 9.7, 9.4 |
| No time stamps | 8.7, 8.7 |
| Higher `malloc` thresholds, to keep segment buffers mapped | 8.7, 8.4 |
| One `malloc` arena | 8.5, 9.9 |

We expected the stamps to cost something, and tuning `malloc` to gain something. Neither did, so the stamps are always on
and the allocator is left alone.

## The relay misses its target

A relay cost 20 to 26 ms for each MB, both in the demo and on kernel-level emulated links. We guessed at one hot spot, and the
profile has none: ciphers and hashes 21%, sending and receiving 16%, waking and sleeping 14%, the C library (copies and
allocation) 13%, GF(256) 10%, the swarm's logic 6%, disk calls 5%, tracking rank 5%.

`kestrel demo --size 80MB --peers 4 --rate 143mbit`, all variants side by side, twice:

| Change | ms for each MB | Kept |
|---|---|---|
| Before | 20.7, 22.5 | |
| Huge pages for the heap | 20.0, 21.5 | No: it rounds up a small peer's memory |
| Several recoded rows at a visit to a group | 20.3, 21.2 | Yes |
| And up to 16 rows, with no interleaving of a group's last ones | 19.5, 21.4 | Yes |
| And 2 ms rests and bursts | 17.9, 18.9 | No, as above |

Interleaving a group's last rows was there to share out runs of losses. Without it, ten simulated seeds with runs of 8
averaged 1.454 times the bound against 1.451, so it bought nothing: the overlap already shares them out.

The target came from a hot loop that hashed each byte once and had no protocol or wake-ups. The peer hashes twice, after
decoding and again from the disk, and a group has left the cache by its next visit. At line rate, where turns are long and
caches warm, receiving costs about 4.9 ms for each MB and sending about 3, which would put a relay near 9. Getting there at
100 Mbit/s needs larger batches, which trade against delay.

## Slow emulated links

The first demo of 1,000 processes, at 1 Mbit/s each, delivered every copy but took 22 cores. A profile showed sleeping and
waking, not coding: a packet could wake its sender twice and its receiver twice. A datagram may lie unread for as long as the emulated
link would hold it anyway, and a rest of half a packet's airtime hides in that airtime. With 30 peers at 2 Mbit/s, the two
cut context switches from 428,000 to 254,000, but processor time only from 22.1 to 18.8 s.

We did not let the sender skip its wait by putting a due time in the datagram. It would save more, but then a single
peer could no longer be put behind such a link.

## A loss is announced before it is saved

Totals may fall only after a `discarded` event. A storm of faults on real processes found them falling silently: a peer whose
output folder had been wiped was stopped just after it started, the store's last commit announced the loss, and the loop had
already ended. We had thought of shutting down as only saving. Now the loop reports until the store has closed. A kill
between the save and the print would have done the same, so the store's thread waits for that one event to be written, for
2 s at most if nobody reads.

## Smaller choices

- **`ppoll` on four descriptors**, not an event library: neither Asio nor libuv in Debian 12 exposes GSO or GRO, so the socket calls would
  be ours anyway.
- **Segmentation to an address is given up only if plain sends then work.** The same error number also means a vanished source address or an
  impossible destination, and those must not cost the fast path for good.
- **IPv4 datagrams may be fragmented**, so a path below 1,280 bytes is slow rather than dead.
- **A thread for each name look-up, never joined.** `getaddrinfo` cannot be cancelled, and a dead DNS server must hold up
  neither other contacts nor the exit.
- **A thread for each output stream.** Making a shared descriptor non-blocking would change it for the parent shell too.
