# A permanent folder for each version

## Problem

Until 0.2.0 an update exchanged the real folder `OUT/NAME` with a staged one. That changes what a path means while
programs use it, and SQLite finds a database's log by its path. Each way to lose a row got a guard: leases (the gate),
links that blocked a log's name (stoppers), a child process that held the leases over a kill (the heir), copies of a
lone file's log, and a second copy of any database whose log might belong to it. `src/store` grew from 9,900 lines to 16,465.
The README still listed ten losses and seven wrong reads, and every round of fixes added some. [installing.md](installing.md)
and the `bug-01*` files have that history.

## Options

A model of the installer in Python was run against real SQLite, with 21 fixed scenes and eight storms (423 switches, 251 kills).

| Design | SQLite | Rows lost | Mixed reads | Updates held over 3 s |
|---|---|--:|--:|--:|
| 0.2.0's binary | 3.40.1 | 4 | 2 | 177 |
| Exchange with no guards | 3.40.1 | 315 | 1,034 | 2 |
| Link alone | 3.40.1 | 0 | 0 | 0 |
| Link alone | 3.37.0 | 200 | 787 | 0 |
| Link, and wait for writers | 3.37.0 | 0 | 30 | 20 |
| The same, and for readers when wary | 3.37.0 | 0 | 0 to 2 | |

From 3.39 SQLite resolves the link once, so a connection stays with its tree and timing plays no part. We took the link, with
one wait for older SQLite.

The same scenes and storms then ran against the real binary, once each (183 switches, 94 kills).

| Start | SQLite | Rows written | Reads | Rows lost | Mixed reads | Blocked | Held |
|---|---|--:|--:|--:|--:|--:|--:|
| Fresh | 3.40.1 | 2,161 | 3,614 | 0 | 0 | 0 | 21 |
| Fresh | 3.37.1 | 2,284 | 3,861 | 6 | 18 | 0 | 21 |
| Installed by 9f02417, 087e4df or 38c7834 | 3.40.1 | 2,441 to 2,480 | 4,042 to 4,152 | 2 each | 0 | 1 each | 21 to 23 |

With 3.37 we do worse than the model. Two rows go in the scene with an open empty file. We let an empty file hold an update only if its
name is a database's, because one `flock` would otherwise stop every update. Four rows and all 18 mixed reads are in two storms with kills and
root's writes. We did not trace those, and the guarantees give no promise there. After an upgrade, the rows go where the user renames a real folder
under an open connection, which loses them without Kestrel too. The blocked update is `own_database`, where a database gives the peer no lease.

## Choices within it

**Two steps, place and show.** Once a tree is in `_versions` a program may have seen it, so after a crash it cannot go
back to being staged.

| After a crash between the rename and the link | Why, or why not |
|---|---|
| Move the tree back | A power cut can lose the link and keep a program's write, which staging would then overwrite |
| Give the tree up, and stage again from it | It needs room for a second copy of every database, on the disks that have least |
| **The ledger says installed but `unshown`** | The watcher and the repair work on it unchanged. It also gives the cheap cure for a link that a user has removed |

**The ledger names the home.** A first sketch inferred a version's tree from serials in the homes' names. Without links the
tree leaves its home, and a damaged copy then had the highest serial. One field ended that.

**Whatever leaves `OUT/NAME` goes by way of a new home.** The model exchanged with a link in the workshop. A crash then leaves
a file that a program has just saved in a folder whose contents may be deleted. Exchanging from inside a home makes
an update, an adoption and a save over the link one case. It costs a folder and two syncs. The last segment of a first
install now costs 7 syncs, where it cost 3.

**Who counts as wary.** The model waited for readers of any database in WAL mode. A map server on a `.mbtiles` in WAL mode would
then hold every update for good, on every laptop. So readers count only if a database has been written to, if the update turns it to WAL
mode, or if the tree was adopted under them. What is given up needs SQLite before 3.39, a reader that has made no query across the switch, and root
writing the signed database.

**A withdrawal goes by records.** The likeness of a folder to a withdrawn version was a guess, and two commits had
chosen opposite readings of the same bytes. Now the peer removes its own link and the files that hash as signed, names all else, and gives no go.
A user's own folder under that name therefore prevents a go. That is a limit, and it loses nothing.

## What each part removed

| | Lines |
|---|--:|
| Gate, guard, stoppers, heir, lone and stray logs, super-journals, `_aside`, parting, the check of a switch, likeness, `past` | -2,600 |
| Wishes and permits, for the [door](door.md) | -206 |
| New: homes, switch, wait, judgement, lists of leftovers, outer logs | +1,030 |
| New: migration from three releases | +550 |

`src/store` is now 11,040 lines. Most of that fall is a move: 4,270 lines went to `records`, `inspect`, `disk` and `base`, which
commands use without the actor. Counted together, the code that was the store went from 16,465 lines to about 15,300. The
estimate of 13,100 left out the migration, and took the door for a quarter of its size.

## What it costs a download

The last segment now takes seven syncs, where it took three. On the link bed's `field`, the two programs ran alternately on an idle machine.
One run of each was invalid.

| Program | Last peer over the bound, eight runs | Last peer by its own clock, three more runs |
|---|---|---|
| 38c7834 | 1.12 six times, 1.16 twice | 40.8, 40.9, 41.1 s |
| With permanent folders | 1.12 twice, 1.16 to 1.19 six times | 40.9, 40.9, 41.4 s |

The bed's figure is worse, and the manual gives that one. In the slow run that we took apart, the last four peers printed `complete` at 40.9 to
41.1 s by their own clocks, and the bed stamped all four at 42.0 s. It was hashing 57 other copies then. That may not be the whole gap:
three of the slow runs also had more queue drops than is usual, as one of 38c7834's did, and we did not find out why.

## Wrong guesses, and what the checks found

The first build passed the storms, and no check has lost a row or a user's byte. The bugs were all at the edges of the rule.

- We took the boot ID that an adoption notes for the pruner's proof too. A reboot while the tree was still in use would then have
  let the pruner delete files whose writers it cannot see. They are two notes now.
- An adopted tree waited for a reboot even if no program had anything open at its adoption. It now looks once.
- A pruned home was no longer watched, so a later save beside a kept file was not listed.
- A tree that `--seed-from OUT/NAME` named counted as in service. Its changes were not listed, and its withdrawal never ended.
- A withdrawal gave a go beside an unfinished download in a former output folder, a killed `publish`'s snapshot, and a lone database's log.
- The pruner hashed a database every 10 s, only to find afterwards that a reader held it.
- The watch always took the first home that was due, so with more than six homes the rest never had a turn.
- `verify` passed a tree that an update had replaced during its reading.
- A kill just after a change of `--out` left a half-made copy that was listed as a user's work. The ledger on disk still said `installed`, which
  overruled the staging mark. It now does so only in the folder where it is installed. Trusting the mark everywhere would have left a tree that nothing removes.
- The fault suite's seed 77 caught a `complete` for an older version with no last look at its names.

## An update that was given up

On a loaded machine a storm ended with the old version shown for good. The syncs between taking the leases and the exchange had become
slow, so a program nearly always came meanwhile. The peer switched all the same, waited 50 ms and pointed the link back. In those 50 ms a clerk
wrote to the new tree, which was then restored. The fourth time, the limit of three restores left it as it was: changed, and not shown.
We first blamed the kill that came before, but the barrier reproduces it with none.

| Option | Why, or why not |
|---|---|
| Show the changed tree, as if the write had come after the switch | After a crash nothing tells that it was ever shown, so a switch could bring unsigned bytes |
| Never point back | The model lost 200 of 37,206 rows that way, with SQLite 3.37 |
| **Count restores only for a version that `OUT/NAME` has** | The limit is there to leave a program its file. No program has a file that is not shown |
| Look at the leases just before the exchange too | Built first (d5cb143). It leaves fewer copies. But with syncs of 30 ms, a program that reads the file every 20 ms, as the test does, still holds the update for good: 15 of the first 20 starved storms hung |
| **Take the leases after the syncs** | A switch then needs only an instant with no program, however slow the disk. Alone it would only make the race rare |

## A failed sync of a folder

The simulator's disk used to let a later sync make up for a failed one, though the contract allows that the names are lost. With that
modelled, 19 of the 100 sweeps of a failed call went wrong. In two a user's file or log was lost or parted after a power cut, since
the switch only synced again. It now moves the file back and repeats the move. The sweeps of one-file bundles run on such a disk. Most of the rest
lost new names in a staged folder, which a restart announces and fetches again. We left that, and the guarantees say so.

## Left open

The last two recorded checks had 112 histories each, and lost nothing. One found a half-made copy of 9f02417's on exFAT that was kept
and listed as a user's work, which the guarantees give as a limit.
