# Which version a peer works on

## The problem

In 0.1.0 the newest head always won, at the moment that it was heard. A peer then stopped serving the version that it
had, and dropped the packets of the one that it was fetching without a word. Three stalls followed, each shown with the
real binary: a thin link that never got any version while one small file was republished every 10 s; a new laptop that
got nothing beside two whole copies, because a newer head had no holder; and decoded bytes that were deleted because
another unfinished version happened to be fuller.

## What was built

The store keeps several versions of a name open. One is the target, and the others are only named and served.
`bundle::choose_target` picks the target. The node calls it with what neighbours offer, and the store calls it with what
is on the disk, so the store cannot be talked below a floor or a whole version.

Promise 3 rules out the obvious cure for the first stall, which is to carry packets over to a version that has the same
blob. So a peer must finish a version, and its holders must go on serving that version after they have left it behind.

## Options, measured

The test `Treadmill` in the simulator, one run of each. A bundle of 400 kB is replaced whole every 4 s for 180 s. The
thin peer has 250 kbit/s with 30% loss, so one version takes it about 20 s. It fetches from the publisher, or through a
fast relay that installs every version. Each variant was a one-line switch, and none was committed.

| Rule | Whole versions, direct | Through a relay |
|---|--:|--:|
| Always turn to the newest | 0 | 0 |
| Finish if half is saved | 0 | 0 |
| The same, and halve that share for each version given up (chosen) | 5 | 5 |
| Always finish first | 7 | 7 |
| The chosen rule, but holders keep nothing that has been replaced | 0 | 0 |

Always finishing gets the most versions, but makes the commonest case the worst: an operator who publishes the wrong
12 GB and corrects it a minute later would wait for both. With the halving, what a peer fetches of versions that it
gives up stays below one bundle at any steady pace, which a unit test checks.

A holder learns that a replaced version is needed from the requests for it. Two other ways were considered and not
built. The store's own reads would mislead, since a thin child spends half a minute on one segment while fast children
read each new version. A flag on the wire would cost a note to every neighbour at each completion.

On real sockets, with three peers at 256 kbit/s, 30% loss and 600 ms, and 1.5 MB of which 20 bytes change (one run each):

| The publisher | A version every | All three have one after | A quiet fleet takes |
|---|--:|--:|--:|
| Uses a new folder each time | 10 s | 123 s | 80 s |
| Edits one folder in place | 10 s | 134 s | 83 s |
| Edits one folder in place | 3 s | 116 s | 79 s |

The first row was taken before the first fix below.

## Wrong guesses

- **Saved bytes looked like the right measure of effort.** They lag 4 s behind the link, so at that pace every version
  seemed untouched, and the peer gave up nine in a row. It got 3 versions. Counting what has come gave 4 to 5.
- **An unfinished version that is deleted seemed to need no announcement,** since nobody would speak of it again. The
  fault suite fell back on such a version in 2 of 1,500 seeds, and saw its progress fall. It is now announced.
- **The node's memory of what it had asked of the store could go stale,** when an earlier request was answered after a
  later one. A peer then never fetched the newest version. The fault suite found that too.
- **A version can now be opened twice with requests in flight.** The answer to an old request reached the new opening
  before its plan, and crashed the peer. The fault suite found that as well.

## Packets of pages, and plain bytes

A peer that lives for 7 s at a time on 16 kbit/s never gets an index page of 19 kB unless its packets are saved: the test
`IndexPages` fails without that. Pages are saved after 1 s and segments after 3 s, and a piece that was recalled from the
disk is saved at once, since it has been slow before. Three peers that are killed every 10 s on 64 kbit/s took 3.3 times
the bound before those two changes, and 3.1 after (one run each, so the difference may be noise).

A holder with another zstd refuses a packed segment with a reason of its own, and the child asks for the plain bytes as
another blob. A log keeps packets of only one of the two. Keeping both would have counted packets as saved that could
never be used.

## Limits

A publisher that edits in place loses the changed parts of the earlier version at once. If those parts alone take a link
longer than the time between versions, that link can still starve. Serving from a snapshot would end that.

## A publisher's totals during its copy

The totals fell to 0 when a publisher began its copy to the output folder. The first fix, in 94cd7fb, marked in the ledger
whether a peer had reported them, and announced the fall if so. But `status` shows them before any peer has run, and nothing
is really lost. So they now count the published files until those have been copied, and the mark is gone.
