# Whether to believe a holder that promises room

## The problem

Three sources and six laptops share a switch. Each has 8 Mbit/s each way, through Linux's `tbf`. The sources can fill only half
of the laptops' links, yet most laptops took data from the sources alone. A recorded check found promise 5 broken, at 1.51 and 1.80.

A trace of both ends showed why. A source sent 1.0 MB/s to six children, had a budget of 11 MB/s, and promised 10 MB/s to one more.
A segmented send passes `tbf` as one unit, so batches arrived unspaced although the queue stood. Each laptop took the queue for its own,
said so in its reports, and slowed down. The source subtracted what they said, saw no queue, and never left its starting state. The laptops then
found that the complete holders promised over 1.5 times their rate, and `supplied` dropped every other parent.

Where packets pass in clumps, neither end can tell whose queue it is. Access points and time slots do the same.

## Options

Real runs are the median laptop's seconds on that switch at 30% loss, with a bound of 34.3 s: six runs each, beside other work. The other
columns are medians of 20 or 40 seeds of the matrix. Switches for rows 2 to 6 are in [the patch](promises-beside-full-sources.patch), against da41c061.

| Option | Real runs | `thin_relay_down`, over its own bound | Wait in `cellular`; in `slots`, ms |
|---|---|---|---|
| 1. As it was | 48.8 to 61.0 | 1.17 to 1.20 | 76; 40 |
| 2. Delete `supplied` | 37.3 to 37.7 | 1.27 | 88, which fails; not noted |
| 3. A holder promises at most twice what it has carried | 37.3 to 38.0 | 1.30, which fails | 80; 72, which fails |
| 4. Go on exploring while supplied | 46.4 to 60.9 | 1.19 | 80; 40 |
| 5. A holder whose children all report a queue promises only a share | 37.9 to 49.3 | not run | not run |
| 6. Promises displace only parents that promise little themselves | 37.2 to 37.5 | 1.27 to 1.28, which fails | 80; 42 |
| 7. As 6, and also those that are fed slowly | not run | 1.28 to 1.29 | 84; not run |
| 8. Promises displace an able parent only while batches show that this link is full | 37.2 to 37.4 | 1.17 | 80; passes |
| **9. As 8, but they are believed at the start too, and exploring goes on while they are not** | 37.3 to 37.5 | passes | 80; passes |

Option 8 failed `sites/outsider` on one seed in 20: a link is never full at its start, so a newcomer took a second parent. Believing promises at the
start without also exploring left one seed in 40 stuck with the sources, at 1.71 for promise 5.

At first a link with jitter never counted as full. That raised the drops in `short_queue` from 7.9% to 9.5% (medians of 40 seeds), which the matrix
passed and a system test did not. Going by the spacing alone gives 7.9% again.

Option 9 changes nothing on a link whose batches keep their spacing, where the promises are about right. The new case
`relaying/full_sources` had a median of 1.48 to 1.60 for promise 5, and 2.17 at worst. It now has 1.43, and 1.45 at worst. The run without loss
got faster too: its median laptop went from 1.20 to 1.29 times the bound to 1.09.

## On idle cores

5a6e004d and 8f6792c5 ran alternately on 32 idle cores, three times each. The switch's nine peers ran beside `field`.

| | 5a6e004d | 8f6792c5 |
|---|---|---|
| The median laptop on that switch, with a bound of 34.3 s | 40.6, 51.3 and 44.9 s | 37.3, 37.5 and 37.4 s |
| `field`: the last peer over the bound | 1.16, 1.16 and 1.16 | 1.12, 1.16 and 1.16 |
| `field`: processor time for each MB | 26.3, 23.5 and 23.9 ms | 24.3, 23.1 and 24.7 ms |

The second commit has all the other rules too, so they cost nothing that `field` shows.

## Wrong guesses

- I blamed the shaper's bucket, and modelled one in the simulator (it is in the patch). With a bucket of 16 to 64 kB at both ends, every seed took
  about 1.1 times the bound. The fault needs clumps while the queue stands, which the existing `slot_ms` gives.
- I expected the fix to belong at the source. But a source that truly has room sees the same reports as one that has none, so every honest
  estimate there (options 3 and 5) also sent children of fat sources to thin uplinks.
- Option 7 took five variants. None moved `thin_relay_down`, and I did not find out why.

## Still open

A source on such a link still overstates its room. That now matters only for parents that are much further away than it is, which `is_beyond` drops.
