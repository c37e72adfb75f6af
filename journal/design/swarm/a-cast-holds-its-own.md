# A cast holds its own on the channel

## The problem

In 40 real camps that fed each other at 200 Mbit/s, the median camp took 1.18 times the bound and the last 1.70. A camp's cast goes no faster than its laptops' links,
so a camp never makes up time that it has lost. The late ones had lost it in three ways.

- **Members served other camps with the air.** In one camp they sent about 40,000 packets a second, while its cast fell from 12,000 to 1,300 for 30 s.
  A cast kept at most 16 ms of queue, and unicast keeps more.
- **The delay was unsteady,** on machines whose cores were shared. The cast took that for a queue, and went at a quarter of what its caster fetched.
- **A successor began from nothing.** Its train, timed among the others' traffic, showed a quarter of the rate at which the dead gateway had just been casting.

## Options

*Real* is 30 camps of ten laptops with 1.5 GB (bound 86 s), a tenth killed for 8 s, one run each on the same 33 machines. Each camp counts by its median undisturbed laptop.
Unfinished camps are extrapolated from 128 s. The slowest camp was on the same overloaded machine each time.
*Outsiders* is a simulated camp whose air six outsiders also want, on eight seeds. Its own links allow 19.4 s.

| | Real: camps within 1.17; median; last | Outsiders: the camp's time |
|---|---|---|
| As it was: a member on a busy cast promises outsiders next to nothing | 11; 1.24; 6.0 | 26 to 39 s |
| A squeezed cast also tells members how much they may send to other sites | 8; 1.30; 5.1 | |
| The same, without the low promise | 18; 1.16; 3.2 | |
| The cast's target may grow to 45 ms, with the low promise | 12; 1.24; 3.5 | |
| The limit, 40 ms, and no low promise | | 21.2 to 22.5 s |
| **40 ms, and no low promise** | | 21.1 to 22.9 s |

I was sure that the explicit limit was the answer. It gained nothing once the cast could keep as long a queue as its rivals, so it is
[a patch](a-cast-holds-its-own.patch). The low promise did harm: when every camp is on a cast, all promise the same nothing, and nobody can tell which has room. It is deleted.

The longer target by itself, on one simulated camp of eight at 50 Mbit/s, with four seeds:

| | 16 ms | 40 ms | 80 ms |
|---|---|---|---|
| Laptops' networks stall for up to 30 ms | 1.21 to 1.28 | 1.14 to 1.19 | 1.14 to 1.18 |
| For up to 60 ms | 1.32 to 1.49 | 1.23 to 1.31 | 1.22 to 1.30 |
| The channel is short of two copies | 1.22 to 1.28 | 1.18 to 1.22 | 1.19 to 1.21 |

A deeper bucket, and judging slack by the batches, changed nothing.

**The cost is that other traffic on a channel waits about 40 ms behind a cast, and not 16.** That is what it already waits behind a download by unicast. I had believed that the target would
grow only when needed, until a test of that wait failed. Its limit went from 30 to 45 ms, since no way of keeping both gave the gain:

| Target | Outsiders: the camp's time |
|---|---|
| 16 ms, growing when it is outbid | 26 to 36 s |
| 26 ms | 22 to 31 s |
| 16 ms while it gets 85% of what its batches show, and else 37 ([patch](a-cast-holds-its-own-by-need.patch)) | 23 to 38 s |
| **37 ms, as any other downlink** | 21 to 23 s |

On the matrix's `casting_gateway` the median went from 1.41 to 1.35, with other changes of the day. But drops went from 1.7 to 8.7% at the 90th percentile.

So the controller no longer has a setting for casts.

**A successor opens at the rate that it last heard,** up to four times what its own train showed. With ten real laptops on two busy cores and the gateway killed, the cast was back at
nine tenths of its rate after about 4 s in four runs. Without that it took 4 to 10 s in four.

## What stands in the way

A gateway that is kept from its core for a third of the time still fetches at full rate, since the kernel holds its packets, but casts at a third to two thirds of that. Part of
this is the emulated link, which runs in the same process and so is late too. It was not separated.
