# A publisher's command waited for files that its trial had replaced

- **Found by** a model testing the fix of a publisher's trial. No release had it.
- **How it showed.** A publisher that uses one folder for each version got no go during its trial, nor after the rollback. Upgrading from 0.4.0 during a trial was enough.
- **Cause.** The command is owed for the version before the trial. That was served in place, and only a bundle's target is copied.
- **Fix.** While the command waits for a whole copy, that version is the target, and is installed. A first try asked whether the folder differed, but that look compares only names and sizes.
- **Since then** [the fix that caused it was undone](bug-publisher-installed-a-trial-for-others.md), and this one with it. Its test is in that patch.
