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

**What that broke.** It refused every file on a share, however old, and the script of bug 42 could no longer publish from its read-only stick. A share's file
is now accepted if it has been still since before the machine started, and for a day. A copy that stalls for so long is left open, like the case above.
`test_a_file_that_has_long_lain_on_a_share_is_published` failed before.
