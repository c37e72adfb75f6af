# Bug 18: publish signs a file that is still being written

**Found by** models testing publishing and the known issues.

**How it showed.** `publish` signed a growing file on a FUSE share, a mapped one on an overlay, and another user's whose copier had given it an old date.

**Cause.** As in [bug 3](bug-03-open-file-deleted.md), and the five quiet minutes went by a date that any program can set.

**Fix.** The same table of file systems, the process table, and the time of change. On an overlay, a mapping in a process that `publish` may not examine
is not waited for: every container with an unprivileged publisher would wait five minutes.

**Tests.** `tests/system/test_hidden_writers.py`. A test in `test_edges.py` had relied on putting the date back.

**Cost.** On FUSE, and for another user's files, `publish` waits five minutes after any change, also one that kept the date.

**Left.** A copy that stalls for five minutes, by a process that `publish` may not examine or on another machine. `test_open_switch.py` shows it.

**Why no fix can tell.** That test and `test_where_writers_are_hidden_publish_goes_by_the_time_of_change_and_not_by_the_date` give `publish` the same file, and
differ only in a handle of another process. Linux shows that handle in three ways. A lease is refused to a stranger before the writers are counted,
`/proc` is closed, and `ETXTBSY` needs the right to execute the file. Inotify has no past, and a share says nothing of its other clients. So `publish` could
only refuse every such file for good, and nothing could then be published from a share. This is by reading: nothing was built.
