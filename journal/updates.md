# Updates behind a thin link, repeats, urgency and edits

## The problem

The link bed's `update` changes a tenth of 120 MB in 3,500 files, for three clinics of five laptops (6 Mbit/s down, 0.8 up,
600 ms, 28% loss) and two lone outposts. At 087e4df it took 2.33 times the bound (seed 2), and 1.64 to 1.77 times the new bytes
entered each clinic. We had guessed that the cause was the lists of chunks, fetched again by each laptop.

Simulated figures below are of that scenario with real content, cut down to one clinic where it says so.

## Most of it was not the update

| Simulated, seed 1, before any change | Last peer over the bound | Copies into the clinic |
|---|--:|--:|
| One clinic and one thin outpost | 2.25 | 1.46 |
| The same, with the outpost's link made fast | 1.47 | 1.32 |
| That fleet, given 12 MB as a first delivery | 1.32 | 1.12 |

The outposts fetched from the clinics, while the sources idled at 6%. That filled a clinic's uplink, whose 2 s queue then held
the gateway's own reports, and its downlink fell to between 12 and 40%. The cure belongs to [rate control](rate-control.md) and
the choice of parents. What the update itself cost was the 0.15 between the last two rows: 2.4 s more before the first data, and
a fifth more bytes.

## Lists of chunks

265 of 558 segments needed a list, of about 700 bytes. A request for one carried a hash of 32 bytes, of which 20 were always
zero, so a report had room for 28, and the requests for data waited behind them. The gateway took 6 s to get its lists. Its
members asked it for none until it had all, got nothing, and one of them began to fetch from outside.

Now a request has the 12 bytes, 256 lists may be open, and a neighbour that has started a segment is asked for its list. With
the fast outpost, seed 1 went from 1.45 to 1.40, and the gateway had nine tenths of its lists after 2.3 s in place of 5.7.
Seeds 2 and 3 then gave 1.48 and 1.53. The three changes were not measured apart.

| Not built | Why |
|---|---|
| Many lists in one blob | It would spare about 2% of the bytes, but only the publisher knows which lists everybody needs. That blob is then a patch |
| The lists of changed segments in the index | The content hash would depend on the version before |
| The slices' 16-bit checks in place of a list | It works only for segments that are not compressed, which is the bed's content and few users' |
| A mark for each list that a peer has | It would let lists spread as they come. But laptops that need lists now are mostly late ones, among many holders |

## A patch made it worse at first

A [patch](patches.md) turns 265 lists and 265 scraps into 83 ordinary segments, so it was expected to close the gap. It gave 1.67.
A trace showed four steps in a row, and then no patch:

| Until | The gateway |
|--:|---|
| 2.2 s | fetched the version's index, and planned |
| 2.9 s | fetched the patch's index |
| 6.8 s | fetched the patch's table |
| | found that 12.02 MB was over 99% of the other way's price, and began on the lists |

| Change, each added to the last | Seeds 1, 2, 3 | Copies |
|---|---|---|
| The patch's table and first records come beside the version's index, and a list is priced 2 KB higher | 1.41, 1.37, 1.48 | 1.28 to 1.30 |
| Moved files are found before the plan is made | 1.54, 1.41, 1.50 | 1.17 to 1.32 |
| Segments that are found locally take no share of a record's saving | 1.39, 1.31, 1.50 | 1.15 to 1.17 |

The first row still declined the patch, only sooner, and so did two seeds of the second. Other work on the swarm landed between
those two rows. Our guess for the second was that segments which were still undecided had been left out of the sum. The real fault
was the third: a record's price was split by size, among segments of which some cost nothing. We found it only by printing both sums.

The first records are fetched on trust, so they are at most 4% of what the patch spares. Fetching all of it at once would need no
table, but a laptop with a damaged copy could then waste the whole patch. The 2 KB is cautious: the way by lists cost 0.15 copies
more than the patch, which is over 6 KB for each changed segment, about half of it in chunks and lists that were already priced.

### On a fast link

In `field` with 400 MB, 2,000 files and 5% changed, the bound is 5.7 s, and every step before the first data counts. With 15 laptops
on the bed, on a machine that was busy with other work, one run took 12.4 s with the patch and 15.8 s with none. Without it the
lists took about 3 s to spread, since a peer passes them on only once it has them all.

- **A patch that leaves something out costs a second round.** Two of 84 records were 6 and 26 kB dearer than their segments, so
  they were left out, and their lists and data came after the patch. A simulated fleet of 12 had the patch at 7.9 s, and was done at 9.9.
  Records may now be dearer by 2% of the whole. Fetching the rest beside the patch would cure larger gaps too, and is not built.
- **Both ways were paid for.** A peer searched its copy for chunks while it took a patch, and read it through once more to check
  the base. In a profile of one peer those took 0.45 and 0.35 s of 3.8. The search now runs only while a segment waits for it, and a base
  that has been watched since it was checked is trusted. What a record makes is checked anyway.
- **Known chunks were read one by one,** each with its own `open`: 0.41 s. They are now read 64 KB at a time: 0.13 s.
- **Long segments make an update dear for the processor.** Casts want segments of 1.6 MB, and 5% of scattered edits then touch 178
  of about 250. All of those are read, made again and hashed, by the publisher for the patch and by each peer.

## Bytes that repeat

One file of 3 MB under ten names crossed the link ten times. The index has a hash for each segment, and none for a file.

| Option | Why not |
|---|---|
| An entry that says "the same as that one", with no bytes in the stream | Every reader and writer of the stream assumes that files tile it. It does nothing for other bundles |
| A short hash for each file | It changes every content hash, adds 8 bytes that do not compress to each entry, and earlier bundles lack it |
| Look for every chunk everywhere | Every first delivery would fetch every list, and read all other bundles |
| **Guess by size, name and the slice's check, then read and check** | |

Equal segments wait for the first of them. Other segments wait for earlier ones only if lookalike files promise an eighth of
their bytes, and for at most three such waits in a row. A wrong guess costs a wait and a read, and never a list.

The same guesses serve moved files in an update. `update-cost` with and without them:

| Update | Segments that need a list | Data and lists |
|---|---|---|
| libstdc++'s headers, with 130 files renamed | 29, then 0 | 42,624 bytes, then 0 |
| The bed's 400 MB in 2,000 files, 5% changed | 178, then 135 | 21.86 MB, then 21.59 |

We expected the bed's update to need few lists afterwards. Its edits are really scattered: it overwrites small files by the hundred.

A first install of 300 unrelated files of one size read 60% more than the bundle, since each guessed the first. So a size that over
16 files share is no hint by itself.

One limit stays. If the first of several equal segments cannot be had, the others wait for it even where a neighbour has one of them.

The changed order of work also made a test of faults find an older one. Where a switch's sync and its undoing both failed, the
record of that failure said "installed". A power cut then took the move back, and the whole staged tree was given up.

## Urgent bundles

In the store, each lane steps the bundle with the highest priority first, and any job that has waited for a second. A complete
copy's checks have no priority, or one urgent bundle would slow all others for good. A newer version with a higher priority also ends
the rule that a peer finishes what it has half fetched.

`bench/urgent` times 6 MB on the bed while 300 MB are in flight. In `update`, with the planner's priorities, it took 18.4 s against 20.6
alone, and 93 s with no priority (seed 2). Casts knew no priority, and in `teams` it took 72 s against 33 alone.

A less urgent cast now sends no data, and keeps its members. Ending it would have sent them back to unicast, on the same channel.
For 3 MB to eight laptops on one simulated channel, seeds 1 to 3:

| | Beside another cast | Alone |
|---|---|---|
| The other cast yields once the urgent one has data | 4.0, 4.0, 3.8 s | 3.1, 2.4, 2.9 s |
| It yields once the urgent version is heard of | 4.1, 3.8, 3.2 s | 2.6, 2.3, 3.4 s |
| The urgent cast also takes over its controller | 2.4, 2.5, 2.5 s | 2.6, 2.3, 3.8 s |

We had guessed that the loss was in the index and the probes, which met the other cast's queue. A trace showed a new controller that
overshot, fell to a quarter of the channel and took 3 s to recover. Where the two casts come from different machines, that can still happen.

## Edits after publishing

| Option | Why not |
|---|---|
| Always serve the snapshot | It is made after the version is signed, may not fit, and `complete` at the publisher has always named the published path |
| Fall back to it for each read that fails | The publisher would serve everything and never be complete, so there would be no go |
| Always copy to `OUT/NAME` | A third copy, at the first keystroke of the next version |
| **Move to the snapshot at the first flaw. Without one, copy to `OUT/NAME` once the fleet has sent a lost segment** | |

The copy begins only when a segment has arrived, since a publisher that is alone can do better by waiting for its files to return.

## What `publish` foretells

It used to print compressed bytes for a first delivery beside plain bytes for the update, with no lists, pages or headers. Both are
now bytes that arrive. A test through the real program holds them within 10 and 15% of the useful packets that a laptop counts.

## Where it stands

All of these are from the link bed, on a machine that was also doing other work.

| `update` | Last peer over the bound | Most copies into a site |
|---|---|--:|
| At 8599d4f, seeds 11 to 13 | 1.60, 1.62, 1.88 | 1.22 |
| At acfb271, after changes to rate control, seeds 21 to 23 | 1.46, 1.35, 1.79 | 1.18 |

The goal of 1.5 is met at the median of the later seeds, and not by the worst. In all four runs that missed it, the last peer was a
lone outpost. In the one that we looked into, its link ran at half its rate for 17 s, with an empty queue.

| An urgent 6 MB, at 8599d4f | Seed 11 | Seed 12 | Seed 13 |
|---|---|---|---|
| `update`: beside maps, and alone | 21.2, 20.2 s | 22.7, 22.2 s | 73.9, 21.1 s |
| `radio` | 26.8, 4.7 s | 5.7, 3.5 s | 3.9, 4.2 s |
| `teams` | 28.4, 19.4 s | | |

So priority usually works, and the goal of 1.25 is not met. We do not know the cause of the two very slow runs. Twelve simulated
seeds of a shared channel, at acfb271, showed nothing like them.

| 400 MB in 2,000 files, 5% changed, at 8599d4f, seed 11 | Last peer | 1.35 times the bound, plus `verify` on all peers |
|---|--:|--:|
| `field` | 18.4 s | 7.7 + 3.1 s |
| `camps` | 24.4 s | 15.2 + 2.6 s |
| `teams` | 37.7 s | 14.4 + 2.0 s |

None meets its goal. Earlier that day a plain 20 MB took 1.55 times the bound in a simulated `field`, 1.63 to 1.78 in `camps`
and over 5 in `teams`, so a transfer this short misses it with no update at all. In `field` the 64 hosts also kept the
machine's cores 95% busy, and the laptop that we traced had its first data only after 5 s.
