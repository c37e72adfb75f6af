# Processor time

These figures are of commit 025a61c, and `bench/cpu` is in that commit. Everything here was brought over but `ipsec-mb`, which is
12.8 MB, only for x86-64, and unsupported at Debian 12's version. Without it AES is no faster than Poly1305 for fingerprints, by that
commit's own rule on all but the widest vectors, so they always use Poly1305.

## The problem

Most laptops have a weak processor. 0.1.0 used 88, 23 and 16 ms for each MB that a relay delivered at 10, 100 and 300 Mbit/s,
and took 2.93 times the bound when held to a fifth of a core. The aims were a quarter, 0.36 and 0.45 of those costs, and 1.20.
**Those aims were missed.** This entry says what each change gained, and where the rest lies.

Figures are from a virtual machine on a shared AMD EPYC (Zen 5). Its neighbours move any figure by a third within minutes, it
has no hardware counters, and most of a peer's time is spent waiting for memory. So only figures within one row compare.
Profiles are samples of `bench/cpu relay:100:server`, in ms for each MB.

## Where it ended

At acfb271, as the median of three seeds and then the worst.

| Measured in turn on idle cores | 0.1.0 | Now | Share | Aim |
|---|--:|--:|--:|--:|
| A relay at 10 Mbit/s, ms for each MB | 76.0 (77.4) | 44.6 (45.6) | 0.59 | 0.25 |
| At 100 | 21.5 (22.6) | 15.9 (15.9) | 0.74 | 0.36 |
| At 300 | 16.2 (16.4) | 13.3 (14.0) | 0.82 | 0.45 |
| At 100, i5, one run | 25.5 | 18.9 | 0.74 | 0.5 |
| Celeron, one run | 24.3 | 17.8 | 0.73 | 0.5 |
| Weak, one run | 29.1 | 23.2 | 0.80 | 0.65 |
| One pair on loopback, in memory, Gbit/s | 1.47 (1.05) | 2.20 (1.97) | | 3 |
| The bed's `weak`, last / bound, two seeds | 2.93, measured earlier | 2.92 and 3.10 | | 1.20 |
| Forty peers on one core, last / bound, one run | 2.85, measured earlier | 1.32 | | 1.25 |
| Compressible over plain, at 40 Mbit/s, one run on another machine | 1.5, measured earlier | 1.48 | | 1.2 |

Those relays also finished later than 0.1.0's: 1.24 against 1.19 times the bound at 100 Mbit/s, and 1.35 against 1.20 at 300. The runs last
about 10 s, and the cause was not traced. Segments of 44 groups, the new controller and beats all came in between.

**`weak` did not improve on idle cores.** On the busy machine, with its files in memory, it took 1.6 to 2.2 at 11 to 15 ms for each MB, and we took
that for an upper bound. On idle cores and a disk it cost 20 to 22, against 13 with no limit. The likely cause is the bed's limiter, which stops and
continues the process, so that each of its threads wakes twice a cycle. In one profile that was over half of all samples. It has not been confirmed on
idle cores. The next thing to try is fewer threads during a download. The simulator keeps its costs of 6 microseconds a datagram and 11 ms a MB, which give 2.98.

## The weak mode measured the wrong cipher

`OPENSSL_ia32cap` took AES away from OpenSSL, but the handshake asked the processor, so the weak mode ran AES-GCM in software:
6.1 microseconds a datagram against 2.2 for ChaCha20. The handshake now asks OpenSSL. `bench/cpu` patches a copy of 0.1.0 to choose
as a weak laptop would.

## What each change gained

| Change | By itself | How it was measured |
|---|---|---|
| AES-GCM from `ipsec-mb` (b7da179) | The cipher fell from about 3.0 to 0.5 | Its symbols in two profiles, the second with beats too. Warm, a datagram took 0.77 and 0.14 microseconds |
| The same as a provider of OpenSSL's (c30d728) | Costs 0.15 microseconds a datagram | Warm: 0.14 to 0.30 |
| Beats, with batches of up to 24 ms | The loop's kernel time fell from 8.8 to 5.0, and its own code from 7.4 to 4.5 | Two profiles under like load. With the cipher, the whole went from 26.9 to 15.7 |
| Fingerprints in place of a second hash | 0.8 fell to 0.06 | Symbols of the disk's thread. Warm, SHA-256 takes 0.8 ms a MB, or 2.5 without SHA instructions, and a fingerprint 0.06 to 0.3 |
| No counting of references for each packet | 0.22 fell to 0.10 | `Receiver::on_data`. The locked instruction waited for the payload's copy to drain |
| Coefficients eight at a time | 0.07 fell to 0.03 | Its symbol |
| A group's first pass in one visit | Nothing that the profiles could show | Mixing was 1.35 before and 1.45 after |
| A second core | Takes about 1.4 of a receiver's 3.0 off the loop, on loopback | The shares of solving and hashing in a profile. The gain in speed was lost in the noise |
| Idle threads end | Each thread cost about 0.2 while a limiter stopped and continued the process | Samples in the kernel's signal code, on the bed's `weak` |
| A member of a cast rests for 20 ms | 16.6 to 12.7 for the whole peer | `radio` at 105 Mbit/s with 8 laptops, one run each |
| One child while short of time | A starved peer's time fell from 1.49 to 1.18 of the others', and what it served from 0.44 to 0.14 | Simulated, 20 and 10 seeds. On the bed's `weak`, where all are starved, 2.02 and 1.94 side by side |
| Postdated datagrams in the demo | See below | |
| Packed blobs stay in memory | Not measured by itself | |

## Beats cost time, until the controller allowed for them

The first beat took the simulator's `plain` fleet from 1.16 to 1.29 times the bound. One laptop ran at 80% for the whole run. Its
parents served their children in the same order at every beat, so its batch always waited behind the others in each uplink, and it took
that for a standing queue of its own. Children now take turns at being first, and reports leave before the data. That left 1.17 against
1.19. The rest was links that ran dry, since stacked batches make the queue read too high. Half a burst more of target queue took it back
(1.17). On a queue of a few packets, drops doubled at first, because a batch that is dropped whole shows no skew. With the controller
as it then became, ten seeds without and with beats gave 1.211 and 1.219 on `plain`, 1.186 and 1.193 on `geostationary`, 1.175 and 1.163 on
`short_queue`, and 1.217 and 1.204 on `policer`, with equal drops. The median wait on `geostationary` rose from 58 to 72 ms.

## The demo's link

With beats, a demo's peer still woke whenever a datagram was due to leave its emulated link.

| Option | Result, with 40 peers at 10 Mbit/s and 20 MB |
|---|---|
| Let those datagrams wait for the beat | 2.39 times the bound. The link's delay became as noisy as the beat is long |
| **Send at once, marked with the due time** | 1.40 |

[host-loop.md](host-loop.md) had turned the second down, because a single peer could then not be put behind such a link. It is now an option
that the demo passes to all its peers.

## The roofline, and what is left above it

The least that a relay's work costs in a warm cache is in the second column. It receives one copy and sends about 1.15, after loss.
The third is the last profile, beside which 0.1.0 took 22.5.

| Work | Warm floor | Measured | Why they differ |
|---|--:|--:|---|
| Kernel: sending | 0.6 | 2.15 | The bed's device has no offload, so the kernel cuts, copies and sums each datagram, and wakes the switch |
| Kernel: receiving | 0.4 | 1.70 | One datagram at a time, written by another core. Nothing joins them on a lossy link |
| Kernel: files | 0.4 | 1.38 | The floor has no sync and no reading back |
| Kernel: waking, page faults | | 0.86 | About 70 wake-ups a second, and more at the start and the end |
| SHA-256 | 0.6 | 0.87 | |
| Cipher and fingerprints | 0.3 | 0.83 | |
| Mixing and solving | 0.4 | 1.45 | A group is 46 kB, and has left the cache by each visit |
| Ranks | 0.15 | 0.75 | The same |
| The C library: allocating, copying, zeroing | | 1.25 | Half is small vectors of the solver and of reports |
| All other logic | | 3.2 | Over a hundred functions, none above 0.15 |
| **Sum** | **2.9** | **14.4** | |

The kernel's rows alone are 0.27 of 0.1.0, and with the hash and the cipher 0.35. So 0.36 would leave nothing for coding or for the protocol,
on this bed and with symbols of 1,152 bytes. We had planned from a skeleton that used 1,376-byte symbols, an uncoded first pass and loopback, where
segmented sends stay whole, and so came to 6.1.

## Considered, and not built

| Idea | Why not |
|---|---|
| Decrypting into the symbol's place, and sealing into the send buffer | All copies together are 0.21, and most of that is the first touch of cold memory, which would only move into the cipher. The group is also unknown until the header is decrypted |
| One look-up for each burst | The look-ups of a connection, a neighbour and a request come to under 0.2 |
| Keeping segment buffers mapped | Higher `malloc` thresholds cut page faults from 213 to 126 a MB, and left the time at 12.83 in both |
| ChaCha20 from `ipsec-mb` | Its direct calls were faster than OpenSSL's only with AVX-512 (0.8 against 1.3 microseconds), and slower with AVX2 and SSE |
| Smaller groups | Casts need long segments, whose work on ranks grows with the square of their links: 0.15 at 6 groups and 0.48 at 44, warm |
| Sparse mixes, or forwarding a mix unchanged | Encoding is under 1.0 here. A sparse mix often misses the few symbols that an update lacks, and a forwarded one carries 40 coefficients |
| Keeping packed blobs on the disk | It would write each update once more, against the limit of 2% on writes |
| Longer symbols | They would save about a sixth of the kernel's share, but every path would have to carry 1,452 bytes |

## Compressible content

A MB on the wire becomes two on the disk. In one profile, beside a total of 38, the disk's thread spent about 5 on unpacking, 1.8 on hashing the plain
bytes and 4.5 in the kernel. None of that can go while the plain bytes are checked against their own hash, so the aim of 1.2 times plain content moved
further away as plain content became cheaper.

## Wrong guesses

- That direct calls to `ipsec-mb` were free. The tests of bad memory flip a bit inside OpenSSL's cipher call, and stopped injecting their fault.
- That a source's growth to 170 MB came from the second core. It came from sixteen threads that read its files, each with its own heap and a
  buffer rounded up to 4 MB once segments passed 2 MiB.
- That the loop's load could be judged by the clock. A process that is being stopped looks busy, and then starts a thread that draws on the same quota.

## Since then

[weak-laptops.md](../swarm/weak-laptops.md) has the next round, with the bed's cap replaced by the kernel's own. It revises the rule of one child, and builds sparse mixes.
