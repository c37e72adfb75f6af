# A withdrawn bundle that came back with one file edited or missing stayed, with a go

**Found by** a model testing the clients. It restored a `cp -r` backup in which 1 of 41 files differed. The other 40 stayed, and `verify` and `fleet` gave 0.

**Cause.** Without dates, a copy was known only by whole segments, and one file spoils a whole segment. A machine that remembered every version then took the tree for the user's own.

**Fix.** Files are also tried one by one, by the short checks in the signed index. A tree with three quarters of a version's files, and at least two, is removed like any other copy.
That deletes only what a full hash shows to be as signed, and the rest goes to `_aside`. A tree with fewer stays, and prevents a go. So does one that cannot be read.
A limit on the files tried [has been lifted since](bug-new-many-own-files-prevent-a-go.md).

**Not taken.** Removing a tree for one file in common would move a user's own folder aside because of a licence text.

**Cost.** Such a folder now prevents a go until it is renamed. By chance, so does one in 65,536 files that have only a signed file's path and size.

**Tests.** `tests/system/test_withdrawn_likeness.py`. All three fail without the fix.
