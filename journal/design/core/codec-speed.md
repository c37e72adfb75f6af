# The cost of coding

**Problem.** A relay on a weak laptop decodes every byte once and encodes it about 1.4 times. The aim was to decode
twice as fast as Gauss-Jordan elimination on ISA-L. All figures are from one core of a shared AMD EPYC (Zen 5) guest.
When the machine was busy they fell by up to half, so only figures within one table or sentence compare.

## Solving once

Overlap couples the groups, and a dense solve of the shared symbols would cost, by count, 60 row operations a symbol at
12 groups and 100 at 32. Peeling with inactivation costs 42 to 43 at any length, against 32 for disjoint groups. It set
aside only 13 of 96 shared symbols at 12 groups and 26 of 256 at 32, about half of what we had estimated, probably because uneven
arrivals give peeling a place to start.

Each group's inverse is found by exchange steps in place, so no identity matrix is carried beside it. Payloads then go
through one matrix product, whose tile of 8 rows stays in registers.

## The yardstick depends on how ISA-L is used

Our first Gauss-Jordan decoder cached ISA-L's tables and made three calls for a packet. It ran at 1,700 MB/s and we led
by only 1.4 times. With tables made by `ec_init_tables`, as documented, it is 15 to 25% slower. The benchmark shows both.

| Kernel | 32+8, documented | 32+8, cached | Disjoint 40, documented | Disjoint 40, cached |
|---|--:|--:|--:|--:|
| gfni512 | 2.0 | 1.6 | 2.4 | 1.8 |
| avx2 | 1.4 | 1.2 | 1.7 | 1.4 |
| ssse3 | 1.3 | 1.1 | 1.4 | 1.3 |

So the aim is just reached with GFNI, which ISA-L 2.30 lacks, and not without. Both decoders do about the same number of
multiplications, and on equal instructions we save only loads and stores.

With GFNI about half of decoding is work on coefficients, spread over many short loops. What we tried on it, for one
segment of 12 groups:

| Change | Result |
|---|---|
| Eliminate one register of the pivot at a time, not one row at a time (7982ee8) | 4 to 12% faster in noisy runs. Kept |
| Align kept payloads to cache lines (648d6df) | 178 to 173 microseconds, for more memory and code. Removed |
| Pad the inverse's rows to 64 bytes; branch on zero factors; copy factors by words | Within the noise. Not kept |

## The cache mattered more than any of that

A profile of a real relay put half of its field arithmetic in single rows of groups that were not in the cache, which
the benchmark had not measured at all. A tile reads 40 streams at once, more than the hardware prefetcher follows.
Microseconds to encode 4 rows of a cold group:

| | SSSE3 | gfni512 |
|---|--:|--:|
| No prefetch | 26 | 8.8 |
| Prefetch the whole group first | 16 | 7.1 |
| Prefetch 192 bytes ahead inside the tile | 12 | 7.1 |

We kept the last (fa996f0), reaching 384 bytes ahead for the 512-bit kernel, which was better again. It costs about 7% of
decoding when everything is in the cache. Recoding also gained a form that makes several packets in one call.

## The cliff

Groups that borrow a quarter more, 12 to a segment, on a quiet machine (`kestrel-codec-bench cliff`):

| Own symbols | 16 | 32 | 64 | 96 | 128 | 256 | 512 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Decode MB/s | 3,551 | 2,351 | 1,368 | 918 | 597 | 229 | 86 |
| Recode MB/s | 4,867 | 2,475 | 1,038 | 578 | 419 | 189 | 59 |
| Memory over the segment's bytes | 1.26 | 1.17 | 1.15 | 1.19 | 1.22 | 1.40 | 1.75 |

Up to 96+24, decoding slows no faster than the group grows. Past that each doubling costs about 2.6 times, and the
coefficients take a growing share of a recoded packet. So publishing allows 128 members.

## Sparser mixes and an uncoded first pass

32+8 in 12 groups at 30% loss, with feedback, on the same quiet run (`kestrel-codec-bench density`):

| Packets | Terms a packet | Useless | Decode MB/s |
|---|--:|--:|--:|
| Dense | 40 | 0.00% | 1,966 to 2,371 |
| Sparse | 20 | 0.00% | 2,309 |
| Sparse | 10 | 0.00% | 2,362 |
| Sparse | 6 | 4.8% | 2,419 |
| Sparse | 3 | 39% | 1,907 |
| Uncoded first pass, then dense | 13 | 1.8% | 4,239 |

Sparse mixes do not speed up decoding, since the inverse is dense anyway. Ten terms would cut a complete holder's
arithmetic to a quarter at no cost on a fresh segment, but such a mix misses a peer's only unknown symbol three times in
four, which is the usual case in an update. An uncoded pass nearly doubles decoding speed, but two senders of it
duplicate each other, and it wasted 1.8%, probably since plain symbols leave top-ups little room for surplus. We
kept dense mixes: one kind of packet that is useful from any sender in any state.
