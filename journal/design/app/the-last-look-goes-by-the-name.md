# The last look goes by the name

**The problem.** `run --exit-when-complete` gave 0, and `verify` then failed. A model testing the program found two ways.
The `--on-complete` command removed `OUT/NAME` or the links folder, and the peer left before the store's next look. Or the command
wrote a signed file under another letter case on exfat-fuse, which gives each spelling its own times and its own watches.

**The rule.** Once the store has closed, the peer follows each installed bundle's name as a program would, and gives 0 only if it
leads to that version's tree. On a drive that may lack modes, such as FAT, exFAT and NTFS, every byte is read again after a run.

| Option | Why, or why not |
|---|---|
| Void the run if its own bundle's name has gone | It misses a command that removes another bundle's name, and the run did see the signed files |
| Follow every name at the exit | Chosen. It costs a few calls for each bundle |
| Compare the watch's names without letter case | A folder under another spelling has no watch at all |
| Read the copy again on such drives | Chosen. It costs one more reading for each run that exits with 0, and tells the peer what to repair |

**Left.** A command that writes under another spelling, and puts the bytes and the date back, still counts there. The files are
sound afterwards. It is an expected failure in `test_commands_unseen_changes.py`.

`status` follows the name too, and no longer says that an older version stays installed where the name is missing.
