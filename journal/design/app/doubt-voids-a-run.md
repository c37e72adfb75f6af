# Doubt voids a command's run

## The problem

A run of `--on-complete` could count over bytes that were not the signed ones. Two expected failures showed it:

- A file was written through a mapping, and its bytes and date were put back. Its time of change had moved, but the watch
  had seen no write, so that passed for a link or a chmod.
- A mount covered the files and went again before the peer could look. The first such run was repeated, and the second counted.

Both came from an excuse for something harmless that looks the same. A third fault went the other way. Since mounts were
compared without their numbers, they were compared without their flags too, so a change of another mount's flags seemed to have left no trace.

## The rule

A run counts only if nothing but the peer has moved the time of change of a signed file, and every announced change of
mounts has shown in the table. Any other run is repeated, however often.

| Option | Why, or why not |
|---|---|
| Void a run for every moved time of change, with no exception | The peer links the shown files into the next version while the command runs. Each correction would then repeat a long command, and wait for that |
| Hold those links back until the command has ended | The fetch begins after the links, so an urgent version would lose up to ten minutes |
| The store tells of each link, with the time of change just before and just after | Chosen. It is the peer's own record, and any other step in the chain voids the run |
| A watch on each file, which would tell a chmod from a write | It takes a watch for each of a million files |
| Void a run for any change of mounts | A command that mounts a stick would never count |
| Report a run in doubt as failed at once | `--exit-when-complete` would give 1 for one quick mount elsewhere. So the first two repeats, after 2 s and 4 s, are reported as still running |

The table of mounts is now compared after every read. Before, it was read until it stood still, which threw away the very
tables that showed a short mount.

Reading the old excuses for this showed three more ways to count wrongly, which the rule closes too:

- On tmpfs a write through a mapping moves no time at all. There a signed file that was open for writing voids the run. The test fails on 5a6e004d.
- With no inotify watch, a folder that had been away went unnoticed. Now any moved time of change of a folder in the tree or above it then voids the run. That test fails there too.
- A command that wrote much beside the files overflowed the watch's queue, with the same result. The queue is now emptied while the command runs.

A touched copy is no longer read a second time after the run, since no outcome of that reading would let the run count.

## The cost

A command that links signed files or changes their modes never counts, and nor does one with a remount that changes nothing.
`test_watched_hooks.py` states both.

## What no program can tell

Linux announces that the mounts have changed, and not how often. Take two histories between two of the peer's looks. In one, a stick is
mounted. In the other, the files are covered and uncovered, and then the stick is mounted. Both give one announcement, the same table
with the same numbers, and the same times on every file. A peer that refuses the second must refuse every command that
mounts a stick. It looks as soon as it is woken, and voids the run if that took over 250 ms, so such a cover is shorter than that.
`test_also_behind_another_change` is the expected failure. Linux 6.14 can report each mount through fanotify, but only to a privileged process, and Debian 12 has 6.1.

## Lines

`in_doubt` and `check_only_touched` have gone. The code is about as long as before, because of the three further cases.

Supersedes: bug-w6-hook-counted-on-wrong-bytes.md, bug-new-hook-counted-under-another-mount.md, bug-late-replugged-drive-unseen.md
