# Fetching repeated bytes once

## The problem

The index has a hash for each segment and none for a file, and a peer looked only in earlier versions of the same bundle.
These are bytes received by one real peer on loopback, one run each, with random content.

| | 40a4da1 | Now |
|---|--:|--:|
| 3 MB under ten names | 31.6 MB | 3.16 MB |
| 10 MB, and a copy with 100 small edits | 21.1 MB | 11.1 MB |
| 20 MB that another bundle has under another name | 21.1 MB | 8.5 kB |

## Options

| Within a version | Why, or why not |
|---|---|
| An entry that says "the same as that one" | Every reader of the stream assumes that files tile it, and it does nothing for an edited copy |
| Fetch every list of chunks | It costs every first delivery 0.3% and a round trip |
| Guess by size and name, as 025a61c did | The volumes of a split archive have one size, so all would wait for the first. It misses a copy inside another file |
| List the runs in the listing | The same files would get another content hash than before, and earlier releases would refuse the index |
| **List them in a page of their own, which the head names** | The publisher has every chunk's hash anyway. The page is asked for together with the top one |

The list moves whenever a size before it changes, so an update may fetch it again. That is why it holds only 2,000 runs, in about 20 kB.
Guessing by size and name stays for other versions and bundles, where a wrong guess costs a read and no wait.

A segment that waits is left out of a patch. So in an update it waits only if the runs cover all of it.

Small shuffled files do least well. Three copies of 100 files of 3 to 8 kB, in segments of 36 kB, cost 1.19 copies, where 025a61c's test
allowed 1.1. We take the cause to be files that cross the end of a segment, and so get other chunks.

## Holes

The index need not say where a file has holes: 16 KiB of zeros become one, in the snapshot too. Segments of zeros are known by
their hash, so no room is reserved for them. An image of 200 MiB that holds 2 took 200 MiB on a laptop, and now takes 2.

## A thousand bundles

Each bundle searches only the 32 largest others, or the search itself would be quadratic. `publish` checked the signature of every
bundle five times, and took 1.2 s beside 900 others. It now goes by the labels.

Fetching 1,000 bundles of 20 kB still grows faster than the job. We made the look-up of a neighbour's offer logarithmic, and stopped describing
all bundles at each completion. On a busy machine neither showed in the total. Each turn of the loop still walks every version in several places,
such as `Announcer::has_news`, `Targets::waiting` and `Planner::wanted_versions`. The cure would be a set of active versions for all of them.

At rest, 1,000 bundles took 6.3% of a core, and 5.6% after those changes. Most of that is the look at each one's files every 2 s.
Taking those looks together, four times a second, gave 4.0%. Each figure is one run on a busy machine.
