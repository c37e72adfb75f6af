# A former output folder is read as a seed is

## The problem

A laptop whose output folder lay on a share is given a local one, and copies its files from the share. If the share began to hang after it
had once answered, the bundle waited for good, although a source had every byte. The same held for the clearing of withdrawn files there.
An expected failure showed the first.

## The rule

Every call by a path on a former drive, and every read of a copy outside the output folder, runs under the time limit of a seed. That is a
thread which is left behind if the drive does not answer for about 13 s. The drive then seems not to be mounted until it answers again.

## Options

| Option | Verdict |
|---|---|
| Ask the drive once, before its first use | What there was. A later hang is not seen |
| Ask again every 2 s | Tried earlier and undone. No asking covers the call itself |
| Give the folder up, as a seed is | Its segments count as saved. A laptop that is cut off would lose them to a pause of 15 s |
| **Fetch meanwhile, and keep the segments to be copied** | Chosen. They stay counted, the folder is asked again every 2 s, and whichever comes first wins |
| Fail a call that is given up as a fault of the disk, and not as an absence | Tried. Two of the tests failed: the update, and the version after a withdrawal |
| Give every call on an open file the limit too | Not built. A file that cannot be closed keeps the folder's lock, and a locked folder passes for another peer's, which would excuse its withdrawn files |

## The cost

A thread for each call on such a drive, also for published files that lie on it. The bundle can stand still for the time limit twice,
once for the copy and once for the drive.

## What is left

A wrong guess was that reads are all that a copy needs. An update and a withdrawal still stalled in other calls there, so the limit is now in `Drive`.

Outside the copying, a call on a file that is already open has no limit. So a share that begins to hang just while a withdrawn file is
open there still holds up that bundle. `test_former_folders.py` has the expected failure.

By reading, a share that answers again between the look for withdrawn files and the check that it is mounted could pass for empty. Eight
trials held the peer at successive readings of its notes on former drives, and let the share answer there. None gave a false `withdrawn`.

Supersedes: bug-hung-former-share.md
