# A chown after a closed save closes the bundle

**Found by** a model testing [the rule for a chmod after a save](bug-new-save-by-rename-closes.md). No release had this rule.

**How it showed.** A file was saved with mode 0600, and got another owner or an extended attribute before the peer's next look. The repair closed the whole bundle.

**Cause.** The rule goes by the file's time of change, which those move just as `chmod` does.

**Not fixed.** The inode keeps nothing else of what happened. Without the rule, a file that its owner has closed is repaired open, which is worse.
One `chmod` opens the bundle again.

**Test.** An expected failure in `test_open_installs.py`. So is the opposite case, in which a later change in the folder hides a real `chmod`.
