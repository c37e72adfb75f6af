# What the links folder owes to withdrawals, other users and a lost state folder

**The problem.** An independent test of the fixed links (fixed-links.md) found five cases that the release before had got right. Each
came from one gap: the links folder had become a place where programs find files, but no other rule knew of it.

| Case | Rule | Options that lost |
|---|---|---|
| An editor saved over `LINKS/NAME`, and the file outlived a withdrawal under a go | The test for withdrawn files looks at that name in every links folder that has had a fixed link. The state folder notes them | The note on the drive goes with the withdrawal, and the drive may be away. Moving the file would cross drives |
| The pointer kept showing a card's old version after `--out` had moved | Once the present output folder shows a version, a pointer that it does not use is removed | Removing it at the start leaves programs with nothing during the download. Keeping it up would need a second switch on every drive |
| `OUT/NAME` on NTFS led through a state folder of mode 0700 | Where the default links folder is closed to readers of `OUT`, and the drive has links, the pointer lies on the drive | Opening the state folder undoes the operator's choice. Refusing would stop the updates of anyone whose state lies in a closed home folder |
| A lone laptop that lost its state folder lost the path to its files | A lost links folder is made again from the drive's notes, whenever the output folder is taken | Adopting the drive's head does not help where a lost record was needed to trust its key |
| No old file left exFAT through FUSE before a restart, and "too full" did not say so | The process table proves that a file has no writer, if it is the whole machine's and every process could be examined. Any other peer waits, and "too full" names the restart | Trusting any complete table loses data in a container, which sees no program outside |

**The process table.** Only the whole machine's lists the kernel's threads. A program may open a file by another spelling after the table was read,
and no lease holds it up, so the table is read once more after the file has lost its name. The packaged service examines no other user's process, so it still waits.

**What failed.** The look at the links folders first came after that at `OUT/NAME`. The sweep of every call then saved a file there too long before
the withdrawal was called complete, so it now comes first. And making the links again at every start kept a peer from starting on a share that hangs.

**A wrong guess.** The report took the wait for a fault of root's peer alone, but on the machine of that test even root could not examine process 1.
So the tests give the peer a process table of its own, with a stand-in for the kernel's first thread. No real machine's table was tried.

**What it costs.** With the pointer on NTFS, a reader can miss the name during an update, as in the release before. `--links` ends that.

**Still open,** each with an expected failure in `test_open_cards.py` that fails on 5a6e004d too: that missed name, a lone peer that lists no bundle after
the loss of its state folder, and two drives with one volume serial. A twin looks just like the same card with its files deleted, which the serial is there to recognise.
An import that is not given the peer's `--links` leaves that link dead until the peer runs, which has an expected failure too.

No lines were deleted.
