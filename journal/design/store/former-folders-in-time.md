# A former output folder is read as a seed is

## The problem

A laptop whose output folder lay on a share is given a local one, and copies its files from the share. If the share began to hang after it
had once answered, the bundle waited for good, although a source had every byte. The same held for the clearing of withdrawn files there.
An expected failure showed the first.

## The rule

Every read of a copy outside the output folder runs under the time limit of a seed. That is a thread which is left behind if the
drive does not answer for about 13 s. The segments are then fetched.

## Options

| Option | Verdict |
|---|---|
| Ask the drive once, before its first use | What there was. A later hang is not seen |
| Ask again every 2 s | Tried earlier and undone. No asking covers the call itself |
| Give the folder up, as a seed is | Its segments count as saved. A laptop that is cut off would lose them to a pause of 15 s |
| **Fetch meanwhile, and keep the segments to be copied** | Chosen. They stay counted, the folder is asked again every 2 s, and whichever comes first wins |
| Give every call on an open file the limit too | Not built. A file that cannot be closed keeps the folder's lock, and a locked folder passes for another peer's, which would excuse its withdrawn files |

## The cost

A thread for each read of such a copy. The bundle stands still once for the time limit.

## What is left

A wrong guess was that reads are all that a copy needs. If the version in the former folder is an earlier one, the update still stalls
after the read has been given up, in another call there. So does the clearing of withdrawn files. `test_former_folders.py` has
both expected failures. The next step is to run each call by a path on a former drive under the same limit, in `Drive`.

Supersedes: bug-hung-former-share.md
