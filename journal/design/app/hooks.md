# When a command's run counts, and where that is decided

## The problem

A bundle of 60 small files got twelve one-line updates on a disk whose renames took 10 ms. Nothing but the peer touched the
output folder, yet the 13 versions gave up to 19 runs of `--on-complete`. Linking a new tree and pruning an old one move the
time of change of the files that they share. The check around a run read the copy until those times stood still, and gave up
after three readings. An earlier fix had excused readings during which the count of links fell, which was a guess at who had acted.

The order of runs, their pauses and the exit code were decided in `cli`, between a mutex, a worker and real processes. So they
could be tested only by sleeping. One such test waited 0.4 s for the next tick, and one took 68 s.

## The rule

| Option | Verdict |
|---|---|
| Read until the times of change stand still, with excuses (as before) | Up to 19 runs for 13 versions |
| Have the store pause all linking and pruning during a run | Not built. A command that hangs would keep the disk full, and a user's `cp -l` would still spoil a run |
| Compare only sizes and dates | Not built. It misses a writer that puts the date back, as `cp -p` can |
| Always read the copy again after the run | Not built. It doubles the reading, which takes 17 minutes for 100 GB at 100 MB/s |
| **Compare sizes and dates, and read once more if a time of change has moved** | 13 runs for 13 versions, and no warning |

The command gets the tree to which `OUT/NAME` leads, which the peer never writes. The run counts if every byte was right before
it, no size or date has changed, and every byte is right after it. The last is known without reading if no time of change has moved.
Nothing has to stand still, so the loop and the count of links are gone.

So is the rule that a run which outlasts its hold of ten minutes cannot count. It counts if its tree is still whole. The hold itself
stays, since it keeps the tree from being pruned and also serves disks that have no links. A pin would have been a second mechanism.

What is left: a program that writes a file during a run, and puts back both its bytes and its date, goes unnoticed.

## The shape

`hooks::Runner` takes events and the time, and gives actions and a deadline. Reading a tree and waiting for a process are actions
with an answer, so a reading of many minutes does not make its time stale. Its records go through `disk::FileSystem`, as the store's
do, so a test can cut the power at each call. With the records as actions too it would have been free of disks, but each of five
reads and writes would have needed a state of its own.

The stories of the system tests that slept now take 20 to 130 ms each in the simulator, and the crowd of 60 laptops takes 9 s.

A storm has three laptops behind a relay, 30% loss, new versions, kills and power cuts. Its first run showed an exit code of 0
for an old version. That was the test's mistake: its publication returned before the publisher's peer had seen it, whereas
`kestrel publish` waits for that. With the wait, seeds 1 to 200 pass.

## An installed version without its event

Only a target was ever called complete. The store already read every byte of an installed version that is not the target, and the
command was started from that finding by a path of its own. The finding now gives the `complete` event, and that event is
the only thing that starts a command.

## Records of 0.1.0

That release wrote the same bytes after a failure as after a success. Believing them would give a go to a machine whose command
had failed, so the command runs once more after that upgrade. With the programs of 087e4df and 38c7834, a success was not repeated
after the upgrade, and a failure was.
