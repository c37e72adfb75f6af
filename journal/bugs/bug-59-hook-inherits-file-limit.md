# Bug 59: the hook inherits a raised limit on open files

**Found by** a model testing defaults.

**How it showed.** The command had the peer's raised soft limit, not the one that the peer was started with.

**Cause.** The peer raises its own limit, and children inherit it.

**Fix.** The shell that launches the command sets the limit back.

**Tests.** The last test of `tests/system/test_hooks.py` fails on 087e4df. The script passes.

**Cost.** None.
