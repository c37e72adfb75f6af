# The fault suite

## The problem

The promises must hold under any mix of faults, and a wrong answer may need three of them in one second. So seeds must
be cheap and many, and the checks must not wait for the end of a run.

## Choices

- **Small fleets and small symbols.** Three to ten hosts and 100 to 500 symbols, on links slow enough that a transfer
  takes seconds, since packets are saved only once a segment has been open for a while. A seed costs about 0.2 s.
- **Each seed has only some kinds of fault.** With all of them at once, a wiped disk would nearly always excuse what a
  missing sync would show.
- **Rehearsed power cuts.** A random cut seldom lands just after a report. So for a share of reports the disk is
  copied, the copy loses power, and a fresh store must produce the bytes and the rank that were reported.
- **A `discarded` event is no excuse by itself.** Otherwise a store with no syncs would pass by announcing its losses.
  It is allowed only after the suite has harmed that disk, or let a member lie.
- **Lies come from outside the product.** A false claimer has its store's notices rewritten. Wrong mixes are made by
  flipping bits in sealed datagrams, on links without ciphers, in pairs that their checksum misses.

## What it found

| Fault | Result | Cause |
|---|---|---|
| Two edits of a source's file within one tick of a 2 s file clock | A wrong `complete` | Equal times were taken as proof that nothing had changed |
| An edit of a staged file with its time forged | A wrong `complete`, in 5 of 1,500 seeds of edits | They went away once the store stopped trusting its own time stamp on such a clock |
| A failed sync, then a power cut after `complete` | A lost executable bit, in 2 of 3,000 seeds | The mode looked right, so it was never set again |
| Passing read errors on the only source | A stall for good | Segments that had failed were read again only if the file changed |
| A full disk, with no complete holder left | A stall for good, in 2 of 3,000 seeds | A decoded segment that could not be written was reopened without its saved packets, which nobody else had |
| Both ends of a connection get new addresses | A stall for good, in 1 of 3,000 seeds | Each answered the other's address check at the old address, and the bouncing checks kept the dead connection alive |
| A kill just after a discard of polluted packets | Reported bytes that were gone, in 1 of 10,000 seeds | The packets were marked dead before the ledger was lowered |
| Passing read errors as a publisher starts | A stall for good, in 1 of 6,000 fresh seeds after 10,000 had passed | The only copy of the index was read once, and then awaited from the fleet |

## Wrong guesses in the suite itself

- Most of the 76 failures in the first 400 seeds were the rehearsal's fault. During an update the store holds back a
  segment's saved packets until it has that segment's list of chunks, and the probe supplied none.
- A peer that could not read its own record at start was held to its earlier reports. An unreadable record is a damaged
  one, so it is now excused.
- Any naming of an honest peer counted as a failure. But an honest peer can relay a liar's mixes, or offer what its
  failing disk cannot give, and a report that says just that is true.

## Teeth

`scripts/teeth` removes nine safeguards in turn: four syncs, the match of a neighbour's version, and four hash checks.
Each was caught, five of them within the first three seeds. The last to fall was the hash of a reused segment, at seed
131, since it needs an update and a damaged old version together.

## Rare seeds, traced

Any change deals the seeds afresh, so a failure in one seed of a hundred or a thousand soon reaches the tests.

| Failure | First guess | Cause |
|---|---|---|
| `verify blames the sound /out/bundle`, 16 times in some 1,550 seeds | A fault in `verify` | The check's own, in the seed that was traced. A program had left a `-wal` file beside a bundle of one file, and the check saw only the signed file. It now demands that `verify` fails such a copy |
| A file had the wrong mode after a power cut that followed `complete` | An update's hard links | A process made an empty file and was killed before any sync. Its successor found the file right, and no write brought a sync. The check's one random power cut had missed it a version earlier, so it now also cuts with nothing unsynced kept |
| An honest holder was named for not delivering | A refusal had crossed the note that withdrew the segment. Allowing for that changed nothing | It refused twice within a second while its disk lied, and no withdrawal was heard. It was named two minutes later, when fetching began again. Naming now needs a new failure, at least 3 s after the first |
| A file had the wrong mode on the medium after failed syncs | Right at once | Where files are synced one by one, a file gets its mode long before its first sync. A failure of that sync brought back only modes that were set since the one before. Now every file that a failed sync covered has its mode set again |

One earlier failure, a counted segment that differed after failed syncs, had only a guessed fix: a bundle that syncs file by
file must heed another bundle's failed sync of the file system. With that line taken out, 8 of 600 seeds of
`--only failed_writes,other_name` broke promise 2 in that way. With it, none of the same 600 did.
