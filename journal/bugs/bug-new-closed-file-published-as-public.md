# A file that was closed to some users went out as public

Found by a model testing the operator's tools.

Only the mode's bits for others were read, so mode 0604 or an access list that denies one user passed. Now every class and
every rule must allow reading. Cost: one more system call for each entry. Access lists other than POSIX's are not read.

Test: `tests/system/test_publish_guards.py`, which fails on 087e4df.
