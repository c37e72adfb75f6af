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

**Cost.** The installed tree is walked before each switch.

**A lost state folder** took the record along, so a closed file that was missing just then came back open. A copy of the record now lies in
`OUT/.kestrel/access`. The test is `test_a_closed_file_comes_back_closed_after_the_state_folder_is_lost`.

**An earlier release's private tree** has no record. An entry now opens with the next public version if the tree that the private one replaced shows it
open, or if the private one is version 1 and replaced none. An entry that the replaced tree lacks stays closed, since that tree may be half deleted.
The tests are `test_an_earlier_releases_private_first_version_opens_with_a_public_one` and the one after it.

**Why the rest stays closed.** Take two laptops with a public version, of which one's owner runs `chmod -R o-rwx`.
After two private versions under that release, their trees and records are the same. Whatever opens the one lets into the other those whom its
owner shut out. It is an expected failure in `tests/system/test_open_trees.py`.
