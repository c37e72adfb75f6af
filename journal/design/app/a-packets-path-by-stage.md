# A packet's path by stage, and what stands in the way

**Aim.** Half of 5a6e004d's processor time for each MB at 300 Mbit/s and 30% loss, also on SSSE3 with ChaCha20. **It was missed.**

All figures are from the link bed on five cores of a busy Emerald Rapids guest, with 400 MB. Each pair ran at the same time, once. *AVX2* and *SSSE3* are this
core with features masked. On AVX2 the release still had SHA instructions, which few such laptops have.

| ms for each MB | 5a6e004d | Now | Ratio |
|---|--:|--:|--:|
| Relay, all features | 9.86 | 6.72 | 0.68 |
| Relay, AVX2 | 10.83 | 7.58 | 0.70 |
| Relay, SSSE3 and ChaCha20 | 19.04 | 12.72 | 0.67 |
| Receiver, all features | 6.38 | 4.05 | 0.63 |
| Receiver, AVX2 | 7.78 | 5.00 | 0.64 |
| Receiver, SSSE3 and ChaCha20 | 13.47 | 7.15 | 0.53 |

## Stages

One sampled run of each role on AVX2, before the change to GMAC. The relay had one source, sent 1.22 MB for each that it got, and recoded much of that. The floors are a relay's. Those of
the hash, cipher, fingerprints and solving were timed alone on this core, and the others are the early study's, on Zen 3.

| Stage | Listener | Relay | Floor | What stands in the way |
|---|--:|--:|--:|---|
| Solving, mixing and coefficients | 1.17 | 2.36 | 1.3 | Recoded packets are dense, are made a few at a time from cold groups, and need the exact rank |
| Kernel: receiving | 0.69 | 0.72 | 0.57 | A third is the copy and checksum of bytes that another core wrote |
| Kernel: sending | 0.02 | 1.01 | 0.13 | The bed's device has no offload, so the kernel copies and sums each byte twice |
| Hash | 0.43 | 0.42 | 0.33 | Near its floor |
| Cipher | 0.34 | 0.59 | 0.53 | Near its floor. Half of it is the library's cost for each call |
| Fingerprints | 0.41 | 0.40 | 0.16 | Each is the first to read cold bytes. GMAC has since taken 0.12 |
| Kernel: files | 0.50 | 0.50 | 0.2 | The cache clears each page and then copies into it |
| Copies, heap and faults | 0.56 | 0.68 | 0.1 | Each packet is kept once, and each read-back is copied once |
| Other logic | 0.79 | 1.36 | | About a microsecond for each packet in or out, in dozens of functions |
| Waking, interrupts and the rest | 0.13 | 0.19 | | |
| **Sum** | **5.04** | **8.23** | **3.3** | |

A byte is read or written out of the cache about eight times: from the kernel, into its piece, by the solver, for its fingerprint, into the file, back from the disk, for that fingerprint,
and for a child. Each such pass costs 0.10 to 0.15 on this guest whatever else it does. So work that we removed beside a pass gained less than its samples had promised.

## What each change gained by itself

| Change | ms for each MB | How it was measured |
|---|---|---|
| [BLAKE3](../store/blake3.md) | 0.87 to 0.2, or 0.43 on AVX2. Warm, 2.9 to 0.75 on SSSE3 | Its stage in two profiles |
| Fingerprints by GMAC where there is AES | 0.12 | The stages of listeners side by side. Warm it takes 0.08 against 0.13 to 0.19, but its first pass waits for memory |
| A cast's datagrams are no longer copied to wait for the few others | 0.10, for a listener | The same run |
| Unpacking into recycled buffers | 0.05, within the noise | Two profiles |
| Checked segments leave the system's cache unless the peer serves from its disk | Nothing here: 4.65 against 4.57 | Listeners side by side, 800 MB |

The last stays because 12 GB no longer pushes a user's own files out of the cache. In a new virtual machine the first touch of each page was 10 to 15% of a
whole machine's time, and it should spare most of that, but we did not measure it there.

## Weighed, and not built

The gains are worked out from the profiles.

| Idea | Gain | Why not |
|---|--:|---|
| Hash each group as the solver finishes it, while it is in the cache | 0.11 | It needs streaming forms of two hashes and two fingerprints, for 2% |
| Read back straight into the caller's buffer | 0.10 | The wait for memory would move into the fingerprint |
| Write past the cache on a peer that serves nobody | 0.15 | Segments are not aligned, so a copy would remain |
| Solve a group's links in two stages | 0.11 on AVX2 | 2.4 of 23 terms |
| Strips of five | 0.33 on AVX2 | About 1% of packets would be useless, since two full strips often share a link |
| Recode within a strip | | About 3% would be useless, since the parent does not know which strip lost packets |
| Count recoded packets, and skip the exact rank | 0.4 on AVX2 | A recoded mix looks dense though its parent has only strips, so needs would name the wrong groups. Weak laptops get only 4% of such packets |

The solver takes 23.1 terms for each symbol at 45 groups and 30% loss: 8.5 for links, 5.4 for the 67 inactive ones, 2.0 to pass those down, and 7.2 for strips. Out of the
cache that is 0.45 ms with GFNI, 0.80 on AVX2 and 1.24 on SSSE3. The count of inactive links follows from the overlap, which casts need.

**Compressed content** costs a laptop 2.3 ms of unpacking for each plain MB. Frames are about 4 kB so that updates can reuse them, and about two fifths of that time goes on
building each frame's tables. Longer frames or fixed tables would cost bytes, and links are the usual limit.

## Why the last laptops of `weak` are last

They are short of processor time, and all by about as much. With 14% of a core on AVX2 a MB cost 7.61 ms, so 400 MB need 21.7 s, which is 1.43 times the bound. The first
laptop took 22.3 s and the last 23.4 (1.53), and the sources' uplinks were full. Two other runs gave 1.61 and 1.66, at 7.62 and 8.15 ms. So the time is the cost of a MB over
the share of a core, and 7 to 13% more. At the bound, a fifth of a core has 7.6 ms for each MB. So the 10 to 11 ms that a laptop took before these changes explain 1.40 and 1.50.
We could not reproduce the run of 2.11.

| `weak` with 800 MB, alternately on 32 idle EPYC cores | Last over the bound | ms for each MB |
|---|---|---|
| 5a6e004d | 1.76, 1.55, 1.44 | 13.05, 11.38, 10.44 |
| Now | 1.26, 1.13, 1.17 | 8.96, 7.84, 8.07 |

The median meets the aim of 1.18, with no margin. These runs had the machine to themselves, and the release too was quicker than when three cases shared it (1.73 to 2.22).
