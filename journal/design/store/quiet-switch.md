# A folder with a database loses its name before the new tree is shown

## The problem

SQLite before 3.39 does not resolve a link to a folder. It opens `OUT/NAME/db` once, and seeks `OUT/NAME/db-wal` later. So a
connection to one tree must not exist while the link leads to another. The peer held leases on the old databases, exchanged
the link, and exchanged it back if a program had come. That made a second kind of stray, which had opened the new tree
in between. Four fixes followed: a child that outlived the peer, a lock on each new database, a process that kept that lock, and
a command in the service's unit that spared the process. Two expected failures were left:

- Rows were lost if every process was killed, as when a container is stopped.
- A connection that was made in a switch which went back found its database locked until the update arrived, whatever its SQLite.

## The rule

If the shown folder has a database, the peer takes the name away, waits 50 ms for programs that were on their way in, looks at
every database once more, and only then makes the link to the new tree. If a program has come, the old link is put back.
Nothing goes back from a tree that has been shown.

At every instant the name is missing or leads to the only tree that a program can have reached by it. So no process has to
survive. Before the name goes, a copy of the old link is made durable in `OUT/.kestrel`, as a note about the arriving tree. A start
that finds it restores the name first, before it checks the new tree, which can take minutes.

The second look covers two kinds of database that never had a lease: one that a program makes in that very moment, and those
for which there are no descriptors to spare.

## What was weighed

| Option | Rows | The name | Verdict |
|---|---|---|---|
| The link alone | In a model with SQLite 3.37.1, 227 of 2,751 were lost | Never missing | A rare loss becomes a common one |
| Exchange, go back, and lock out strays | Lost if all processes are killed | Never missing | What there was |
| The rule, only where the system's SQLite is old | Lost by a program that carries its own old SQLite | Seldom missing | A loss under default settings |
| The rule, for every bundle | None lost | Missing in every update | Bundles with no database would pay for nothing |
| **The rule, for folders with a database** | None lost | Missing for 50 ms in their updates | Chosen |
| Folders in place of the new tree's logs, and no going back | None lost | Never missing | One stray makes the new databases unusable for all, and a shown tree is written. Such stoppers were tried before and undone |
| Hide only the old databases | None lost | Only they are missing | Files in a shown tree would move, and SQLite deletes the log of a file that it has made anew |
| Show a tree of links to the old files meanwhile | None lost | Never missing | It needs a link for each entry beside a database, and a file that is saved there must be kept. More code than the child and the locks |

The last three were thought through, and not built. Limiting the rule to databases with a write-ahead log would spare most map
files, but by SQLite's rules it is unsound: a stray writer takes the new database's journal for a dead one, and plays it into the old file.

A wrong guess: the link that has been moved away seemed enough to restore the name from. But a withdrawal that is killed leaves
just such a link, and that one must never come back.

## The cost

Every file of such a bundle is missing for about 50 ms in each update. After a kill or a power cut in that moment, it is missing until
the peer runs. `--no-database-wait` gives the single exchange back to those whose programs all have SQLite 3.39 or later. A bundle
of one file is not affected, since SQLite has followed a link to a file since 3.10.

No rule covers a call to `open` that has passed the link and is then held up for over 50 ms before it reaches the file. Nor
is a bundle's very first database covered, if a program makes it between the peer's last look and the exchange.

## Checks

With the real SQLite 3.37.1 from conda-forge, `test_database_storms.py` had three writers at work through 180 updates, 90 of
them with a kill. None of 3,856 rows was lost. As a control, two such runs with `--no-database-wait` lost 5 of 409.
`test_switch_moment.py` holds the peer at each step, and 12 of its cases fail on the previous release.

The tests' imitation of an old SQLite does not follow a link to a file, which the real one does. So the tests of a bundle
of one file use the system's SQLite.

The child, the locks and the unit's command are gone, with about 330 lines of `src/` and 270 of tests. About 60 were added to `src/`.

Supersedes: bug-l2-old-sqlite-lost-rows.md

Later, the start came to restore every such name when it takes the output folder, with no record. So it also comes back for a bundle that `--only` leaves out, and with no state
folder. A drive with pointers has no such note: there a missing pointer may also be a withdrawal that was cut short, and only the ledger can tell.
