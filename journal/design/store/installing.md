# Installing and repairing without losing a write

## Problem

Release 0.1.0 repaired an installed file in place, after copying it to `_aside`. Tried with real programs, that left 720
committed rows of an open SQLite database in no sound copy, destroyed a write that came while the file was being copied,
and left a whole copy behind for every edit. An update deleted files that programs still had open. The code could not
take more cases: one class wrote, proved, installed, repaired and watched, its state was six flags, and seven classes
changed the ledger.

The class was split first, with no change of behaviour, and one phase and one writer of the ledger were put in.

## One rule: a repair is an update

An earlier review had tried moving or linking one open file, and both lost rows. Exchanging whole trees lost none. So the
installed tree is now only read, and a repair stages a new tree for the same version. That deleted the code that told
the store's own writes to an installed file from a user's.

Three ways to hold a repair's segments were weighed. Only the last was built.

| Option | Why, or why not |
|---|---|
| Keep fetched segments as patch files, and build the tree at the end | A second way to store and serve a segment, and twice the room for a large loss |
| Stage from nothing, with the damaged tree as a source | Reported progress would fall to zero for one flipped byte |
| Link or copy all that the installed tree has, sync, and only then let the ledger speak of the staged tree | The same stager carries on, and only the damaged segments are ever discarded |

The repair begins only when the first lost segment has arrived. Offline, the peer therefore goes on reading the installed
tree, and a file that comes back makes it complete with no repair at all.

## Linking

A segment spans files, so a write could go through a link into the live version. Linking only after a file's last segment
had been proven would leave the staged tree without bytes that it is said to hold, and serving and proving would both need
to look in two trees. So a file is linked at the start, when its bytes match: by the old index where the same segment lies
at the same place in an untouched file, and otherwise by reading that part. At the ends of a file that is only a 16-bit
check, so nothing rests on it. The writer compares before it writes, and puts a copy in the link's place if a byte differs.

An update of three bytes in one of 10,000 files of 50 kB, in 500 folders, on an ext4 image of its own and over loopback.
One run each, on a shared machine at a load of 40 to 50.

| | Written | Room taken | Read from the device | From `publish` to `complete` | `verify` |
|---|---|---|---|---|---|
| 0.1.0 | 547 MB | 534.5 MB | 1 MB, since it believed the cache | 3.27 s | 0.73 s |
| Linking | 12.6 MB | 2.1 MB | 534 MB | 2.28 s | 0.78 s |

The writes are 2.5% of the bundle, against an aim of 2%. The time is 2.9 times that of `verify`, against an aim of 1.2.
It was not profiled. The read-back runs on one thread, and the tree is walked several times.

## Whose work is this file?

We first held that decay must not fill `_aside`, and that an edit with a forged date must not be deleted. 0.1.0 told them apart by the latest time
of change that it had given a version's files. A new link moves that time too. A record for each file would be 800 kB for
100,000 files, at each update. The ledger keeps only the dates that the store gave, and the latest time of change when the
whole tree was last proven. A later one proves nothing, and only means that the file must be read. Known damaged files are copied and not
linked, so their times stay as they were.

A file that also has a name in a newer tree or in `_aside` needs no judgement at all, because removing this name loses
nothing. That is most files, so pruning reads almost nothing.

The audit then showed that times cannot tell decay from work. A program overwrote a file in place and synced it with
`msync` or `fdatasync`. A power cut kept the bytes and lost the new times, and the file was deleted as decay. Distrusting
times only across a start of the machine would need a boot ID beside each proof, and was not built. Now every file is read
before it is deleted, and a wrong one is set aside whatever its times say. That removed two special ways to delete. Times
only put the reading off while an update's old tree is kept, and keep decay from counting towards the limit of restores.
The price is one read of the changed files when their tree goes, and a copy in `_aside` for each decay, without limit.
Where a segment is wrong for a neighbour's sake, a file's part of it is still judged by a 16-bit check.

## Has the switch happened?

0.1.0 compared an inode's number, which FAT and FUSE make up at each mount. A marker file would show inside the installed
tree. So after a crash between the ledger's word of a switch and its next record, the peer compares the staged tree with
the index. If it matches whole, it is safe to treat as staged, whichever tree it really is. If not, it is treated as
replaced, and so is examined before anything is deleted.

The first build lost data here, and the test that fails each disk call of a repair found it. After a failed sync the
exchange was undone, and the ledger dropped its word of the switch. A power cut then kept the exchange and lost its
undoing, so the user's file was taken for the staged one and overwritten. The inode had covered that case silently. The
word now stays until a switch is durable.

## A replaced tree must never pass for a staged one

For a moment after an exchange the old tree has the staged name, and only the ledger said so. The audit killed the peer
there and then removed its state folder, or put back a backup. The peer wrote into the old tree, or deleted it, with a
user's edit in it.

| Option | Why, or why not |
|---|---|
| Tell the trees apart by their files' dates and modes | Built first (2bc6f53). Root can edit a read-only file and put its date back, and a backup may be older than the stamp |
| Rename the staged tree before the exchange | Every path that undoes a switch would need to know a third name |
| Mark each staged tree as staged | The unfinished trees of 0.1.0 have no mark, and would lose their progress |
| An empty file beside the trees, durable before the exchange and removed after the old tree has its own name | Chosen. It shares the fate of the trees, and not that of the records. It costs three syncs of a folder for each update |

The test stops the peer at every disk call of an update, by a kill and by a power cut, and then loses the records or sets
them back to either of two times.

## Where there is no lease

On a share, or for another user's file, the peer took "cannot tell" for "no writer". Reading `/proc` would not do, since a
peer that is not root cannot see root's programs, and those are the ones that write to read-only files. Keeping such files
for ever would fill the disk. But no open file outlasts a start of the machine, so they now stay until the boot ID has
changed. The price is that on a share the changed files of each version add up until then.

## A file that comes back during a repair

Once a repair was staged, nothing looked at the installed tree. Giving the repair up whenever a file came back would throw
away segments that had been fetched for another file. So the missing segments are copied from the installed tree when
their files change. Only a repair that has no room is given up, and only when the installed tree has every segment.

## Wrong guesses

- The watcher first excused wrong modes only on file systems of a kind that may lack them. A driver that accepts `fchmod`
  and ignores it then had an untouched file repaired three times and called modified. It now looks at the peer's own lock
  file, which nobody has made executable.
- The previous version was to be given up only when its own bundle lacked room. That would block a second bundle for good,
  and make `import` fail where 0.1.0 succeeded. Any shortage now counts, and an update makes room before it reports one.
- Any date of a whole even second was first taken for the store's own, since linked files keep older stamps. An audit moved
  in a folder from a zip archive, whose files keep their old times of change, and one with a signed name and size was deleted
  as decay. The ledger now lists the exact stamps.
- A file that was no longer restored was at first still replaced when another file needed repair, so that one bad file
  would stop only itself. The audit showed that a program which edits one file and deletes another then fills `_aside`
  without limit. Now such a file stops all repairs of its bundle, and is named.

## What is left

- Pruning an old tree moves the time of change of every shared file, so the installed tree is read once more in the background.
- The names and times are still polled. Nothing uses inotify.
- SQLite opens its log by path. A program that opened a database before an update and first used it afterwards put its log
  in the new tree. Tried, that pair was "malformed" in `_aside`, and the row came back once the log lay beside the old file.
  A log that has a writer, beside a file that has none, now moves to the replaced file that has one. That works only if the
  program still has it open at the next look, and the audit lost a row that way. So until a pass has found no writer in a replaced
  tree, a database there is also set aside with a copy of any log that lies beside its successor. A memo keeps that finding
  across restarts. One case is open, and is known by reasoning and not from a trial: if a second program has the new file open
  at that first write, the two share one log, and the second folds it into the new file when it closes. Holding back the switch would close the gap, but an idle connection could then
  stall every update.

## Open: a connection that outlives an update

We reasoned that two programs on one SQLite file could still lose rows, and judged it too rare to hold a switch for. That was
wrong. A round of the audit at beaa51c (`--round 23000`) kept every promise in 53 of 54 fleets, and lost committed rows on two laptops
of workday 23014. The program was not changed for it, and the round was not repeated.

On both, the bundle was one database in WAL mode, and a program wrote to it about 0.35 s after version 2 was installed. On one, the
power was cut 0.25 s later and another program opened the file before the peer was back. On the other, the writes went on for 6 s,
across a restart of the peer. Both then found that the new file differed from what was signed. This fits a connection that was opened
before the switch, and whose log, which is found by its path, was folded into the new file by a second program. That is read from the
record, and was not traced further.

Moving a stray log afterwards cannot close this, since the peer may be away. The cure seems to be to hold the switch, and say why, while a
database that it would replace is open for writing. Two system tests and the audit's checks of progress expect the switch to go ahead,
and would have to change with it.
