# Bug 18: publish signs a file that is still being written

**Found by** models testing publishing and the known issues.

**How it showed.** `publish` signed a growing file on a FUSE share, a mapped one on an overlay, and another user's whose copier had given it an old date.

**Cause.** As in [bug 3](bug-03-open-file-deleted.md), and the five quiet minutes went by a date that any program can set.

**Fix.** The same table of file systems, the process table, and the time of change. On an overlay, a mapping in a process that `publish` may not examine
is not waited for: every container with an unprivileged publisher would wait five minutes.

**Tests.** `tests/system/test_hidden_writers.py`. A test in `test_edges.py` had relied on putting the date back.

**Cost.** On FUSE, and for another user's files, `publish` waits five minutes after any change, also one that kept the date.

**A copy that stalls for five minutes** was still signed, if its process was hidden or on another machine. Linux shows such a handle in three
ways. A lease is refused to a stranger before the writers are counted, `/proc` is closed, and `ETXTBSY` needs the right to execute the file.
A share says nothing of its other clients. So no wait is long enough, and `publish` now refuses the file. There is one proof that needs
no rights: a local file whose time of change lies before the machine's start has been written by no running program. That keeps the system's
own files and earlier copies publishable. For the rest, the owner or root publishes, or the operator vouches with `--assume-whole`.
The five minutes apply even then.

Counting only hidden processes of the file's owner was rejected: in the finder's case the copier is root, and has given the file away.

**Cost of that.** A job that publishes from a share, or another user's new files without root, needs the option.

**Left.** A hidden program that has opened such an old file and written nothing yet. What is signed is then what the file held before the
machine started. `test_open_switch.py` shows it. Only refusing every file of another user would cover it.

**No fix is possible for that case.** As an unprivileged user, we asked about another user's file with and without an idle writer: a lease, a lease in
a user namespace, `execve`, `F_OFD_GETLK`, `flock`, `/proc/PID/fd` and `stat`. Every answer was the same in both cases. So a rule that refuses this file also
refuses `/usr/include`, which the releases sign. `openat2` with `RESOLVE_CACHED` could show that a file is in nobody's hands, but only until anybody lists
it, as `publish` itself does, so it was not built. A share gives a client no call at all for its other clients' handles.

**A clock that stepped forward** let a stalled copy pass. A model reading the guard suspected it. The kernel's `btime` is the present date less the
uptime, so after a step it lies behind writes of this very start. The guard now takes the earlier of that and the date on an inode that the kernel made
while it started, which no step moves. Where the kernel had no date yet, it takes that of `/proc`; no test reaches that branch.
`test_a_stalled_copy_is_refused_after_the_clock_has_stepped_forward` failed before. The cost: on a machine that started with its clock far behind, another
user's files need root or `--assume-whole`. A clock that is set back and then forward again within one start leaves no trace, and is not covered.

**What refusing broke.** It refused every file on a share, however old, and the script of bug 42 could no longer publish from its read-only stick. A share's file
is now accepted if it has been still since before the machine started, and for a day. A copy that stalls for so long is left open, like the case above.
`test_a_file_that_has_long_lain_on_a_share_is_published` failed before.
