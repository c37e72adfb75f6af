# System tests that ran side by side could fail each other

**Found by** a model that read the tests for races.

**How it showed.** `another_users_old_file` unmounts an image, edits it with `debugfs`, and mounts it again. Beside a loop that made a mount namespace
every 5 ms, two of four tests that use it failed: one could not publish, and an expected failure passed.

**Cause.** All workers had one mount table. A namespace that another test made got a copy of every mount, so the file system outlived its `umount`, and the
edit was hidden by the kernel's cache. Two more ways follow from the code, and were not seen: a hook's sync opens every mounted disk, also one that
another test is unmounting or has shut down, and a port that a stopped peer is to get back can be given to another test's peer meanwhile.

**Fix.** Each worker takes a mount namespace and a network namespace of its own before its first system test. No assertion changed.

**Test.** The same four tests pass beside that loop, in two runs of two.
