# A renamed folder reached `_aside` linked to installed files

**Found by** a model that followed the leads of those testing the store and users' programs.

**How it showed.** A user renamed a folder after the update had linked its files. An edit by root in `_aside` then changed the installed file, which was
repaired 8 s later. No edit was lost in two more updates. Release 087e4df has it too.

**Cause.** The pruner looked for a file's other names only under the same path, and parted only a database with a log.

**Fix.** Everything enters `_aside` through `Aside::move`. That now puts a copy in the place of each file whose inode is in an installed or staged tree,
under any name and of any bundle. Those trees are walked once in a pass, and only if a file with several names is to move.

**Rejected.** To copy every file that has a second name is simpler. But an edited file that the previous version shares would then be set aside twice,
and a user's own hard links would take room.

**Tests.** The first two of `tests/system/test_aside.py`.

**Cost.** The copies take room. Without it, or in a folder that the peer may not write, the folder stays in the replaced tree and the log says why.
