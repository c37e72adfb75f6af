# A start assumes that the last sync failed

## The problem

When a folder's sync fails, its new names may be lost for good, though the next sync succeeds. A running peer knew of the failure, and gave
those names again. A peer that was restarted in between did not. It synced once more, reported the files as saved, and lost them in a power cut.
That takes three faults together, and was known from reading the code. It had no test.

## How it was measured

`failed_sync_test.cpp` fails each changing call of an install or an update in turn, and kills the peer before its next call. It starts the
peer again, lets it report the version as complete, and cuts the power. Each call is tried with eight draws of the names that are dropped.

The wrong guess was that only the staged tree's names were at stake. The sweep failed at six kinds of name:

| Name | What a start does now |
|---|---|
| A file or folder of the staged tree | Marks it, unless a segment in it or beneath it is on record. It is renamed away and back before the first such segment goes on record, or else before the tree is placed |
| A placed tree in its version folder | Renames it back to staging and there again, if the ledger only foretells the placing |
| `OUT/NAME` | Exchanges it with a link of the same text, if the ledger does not record the switch |
| An empty bundle folder, or an empty `_versions` | Removes it, so that it is made again. One that somebody has closed stays |
| An empty folder of a version in the state folder | Removes it, so that it is made again |

In the last three, the peer undoes the step at once after a failure, so the kill must come within that one call.

## Options

- **Note the failure on disk.** The disk has just failed, and a kill can come before the note.
- **Renew every name.** A kill between the two renames would then lose a file that has been reported.
- **Renew only what is not on record.** Chosen. A segment goes on record only after a sync has kept its names, so those need nothing, and
  a kill between the two renames loses nothing that was reported.
- **Renew all those staged names at the start.** Written, and not run. All of a tree's names are made early, so each start would cost two
  renames for each file that is still to come, and a laptop with short runs might never get past them.
- **Renew a staged name when it is first needed.** Chosen. One function does it, for a running peer's failed sync too.
- **One function for all six kinds.** They differ in what may be missing meanwhile: a staged name may be, `OUT/NAME` may not, and an empty
  folder needs no second name.

## The cost

A restart with 2,000 staged files and one segment saved made 96 changing calls in 5 s on the simulated disk, and a test bounds that. Afterwards,
each name that the earlier process made and never recorded costs two renames, once. A rename moves a file's time of change, so the
proofs of the staged and the installed tree are told of it.

The renewal of `OUT/NAME` needs room for one folder and one link. On a full disk it was first left out, which
[lost the link](../../bugs/bug-renewal-skipped-on-a-full-disk.md).

Supersedes: bug-l4-failed-sync-lost-names.md
