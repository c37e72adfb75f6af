# Bug 37: a folder that its owner had closed was opened again

**Found by** models testing the store and the upgrade.

**How it showed.** After `chmod -R o-rwx`, one private version and then a public one opened everything to all users. So did a version
that lacked the folder, a withdrawal, and the repair of a removed file. A user whom an access list shut out was let in by any update.

**Cause.** The peer read the owner's wish from the installed modes, which in a private version are its own, and guessed the rest
from the group's bits. It knew nothing of access lists.

**Fix.** `Wishes` reads the installed tree as before, and keeps what it shows in `STATE/access/NAME` for the times when it cannot.
Access is what was signed, less that. The record is by bundle, and not in a ledger as the review proposed, since it must outlast
withdrawals and may have a million paths. Access lists are carried from version to version.

**Tests.** `tests/system/test_access.py`.

**Cost.** The installed tree is walked before each switch. A private version that an older release installed has no record, so it
stays closed to others when a public one follows. A lost state folder loses the record, and with it the wishes for entries that are
missing just then.

What is left is an expected failure in `tests/system/test_open_trees.py`.
