# A peer that started on a full disk never answered commands

**Found by** the audit: `--scenario siege --disks xfs --seeds 33045`.

**How it showed.** Long after there was room again, `publish` refused to sign, and said that the peer did not answer and had another user or other mounts.

**Cause.** The peer tried once to make its control socket. The first guess, a wrong comparison of mounts, was wrong: the audit does give each peer mounts of its
own. But the message hid the cause, and also claimed a difference where `/proc` had only shown nothing.

**Fix.** On a full disk the socket's thread tries again each second. The message says what is known, and names a full disk.

**Test.** `test_a_peer_that_started_on_a_full_disk_answers_once_there_is_room` failed before.

**Two other histories of that round** were faults of the checker. Both were recorded again, and pass now.

- In workday 33012, a version was withdrawn and its name was used again at once. The peers removed it and did not repeat its failed command, as the manual says.
  They print no `withdrawn` event then, since the bundle has not ended, and the checker knew only that event. It now takes the log's line too, if the
  history has such a withdrawal, and with the same limits of time.
- In workday 33033, `import` stopped at an open database, as the manual says. The checker looked for that database under the newest version's path, which is
  null while that version is unfinished. It now looks under `OUT/NAME`.
