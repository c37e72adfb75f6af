# When a version waits for its patch

## The problem

Making a patch takes 30 to 120 core-seconds for each GB that changed. A fleet on 100 Mbit/s should finish no later for it. But a laptop
that hears of a version before its patch starts on the segments, and on a good link has 2 MB of them before a patch of 5 kB is ready.

## Options

| Option | For | Against |
|---|---|---|
| Always the patch first | No byte is wasted | Firefox's takes 16 s on four cores, and its segments arrive in 15 |
| Always the version first, as at 025a61c | Nobody waits | The daily small change loses its patch on every good link |
| Wait for a fixed time | The delay is bounded | What travels depends on the publisher's load |
| **Wait if the work is at most 32 MiB** | The same input gives the same order | The work must be foreseen |

Foreseeing it went wrong twice. The map's 30 MB passed for small until every tile had been deflated on trial, and it finished in 4.8 s
against 3.5. An archive of 3 MB holds 22, which one core opens several times: 3.2 s against 0.7. Inflated bytes now count as soon as
they are seen, and the longest member eight times.

That was not enough where edits are scattered thinly over a large bundle. On the link bed's `update`, the patch came a second after
its version, spared too little for a change of course, and the fleet took the slower way by lists of chunks. So a larger version waits too,
if over half of its changed segments' bytes are old and little must be inflated. It waits only while the patch keeps ahead of 1 s plus
40 MB/s, and for 8 s at most.

## Result

`bench/patches/race`: seconds from the start of `publish` until one laptop at 100 Mbit/s is complete. Medians of three to five runs. `publish`
and both peers shared four cores of a busy machine.

| Pair | No patch | Waiting up to 32 MiB | No patch, under more load | Also waiting for scattered edits |
|---|--:|--:|--:|--:|
| 500 rows of a 20 MB database | 0.79 | 0.60 | 0.74 | 0.78 |
| A tenth of 120 MB of noise | 2.69 | 2.95 | 3.40 | 4.04 |
| Time zones | 1.90 | 1.97 | 2.03 | 2.62 |
| Python | 4.68 | 5.42 | 5.03 | 5.91 |
| PMTiles | 3.47 | 3.79 | 3.52 | 3.70 |

So the target is missed by up to 0.9 s. Some of that is waiting, and some is `publish` taking the peers' cores.

On such a link a large patch comes too late to help. A lower priority for `publish` made no difference that showed through the noise.

Making `publish` [work only on what has changed](../store/unchanged-parts.md) did not close that gap, since it helps both sides. With all three
processes on two cores of a busy machine, five other real pairs finished 0.1 to 1.4 s later with their patches than without, of 0.8 to 6.7 s.
Four of them took a seventh of the bytes or less.

## Now every version waits

An operator published two updates of LibreOffice to a camp behind a satellite link. `publish` foretold 1.9 and 1.8 MB, and the link carried 8.1 and 12.7, where loss explains 2.5.
Their work was over 32 MiB, so the laptops fetched segments while the patches were made. The rule above spared a fast link some seconds, and charged a metered one several times the patch.

A version now waits for its patch for up to a minute, unless over 1 GiB has changed. Nothing need be foreseen for that, and the code that did so is gone. The cost is the first row of the
options: on a fast link a large update ends later by up to the time that its patch takes, less what the patch spares. That was not measured again, nor was the operator's case.

A laptop could decide for itself if the head said that a patch is coming. It knows its rate only after it has fetched for some seconds, though, and not whether its bytes cost money. That was not built.
