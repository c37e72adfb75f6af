# A file that could not be read was called "added or changed"

**How it showed.** A former share began to hang while the pruning opened a withdrawn file. Hanging it at a listing, a `stat` or a read did not show it.

**Cause.** The pruning keeps every file that it cannot prove, and gave all of them one reason.

**Fix.** If the reading found no wrong byte, the log says that the file cannot be read. It is kept as before.

**Test.** `Withdrawing.AFileThatCannotBeReadIsNotCalledChanged`.
