# A command and repairs set each other off

- **Found by** a model testing the fix that runs the command again after a repair.
- **How it showed.** The command started a program that changed a signed file. Repairs and runs followed each other, and after the third repair the copy stayed modified, with no go.
- **Cause.** Every repair ran the command again, even the last one that the peer would make.
- **What failed.** The third repair of one file did not run the command, if that file had changed within five minutes of the last run. A model testing that fix saved a file three times by hand, and got a go while the application still read the edit. That is worse than a true no go, so the fix was undone.
- **Why no rule can end it.** The two tests below give the peer one history: a run, an edit of that folder by some other process, and a repair, three times over. One needs the fourth run, and the other needs a go without it. A path that the repair points at the new folder would pass both, but a program that has entered the old one would stay on the edit under a go.
- **Still open.** `test_a_command_whose_program_changes_a_signed_file_does_not_use_up_the_repairs` in `tests/system/test_repaired_hooks.py` shows it. The test after it guards against that wrong go.
