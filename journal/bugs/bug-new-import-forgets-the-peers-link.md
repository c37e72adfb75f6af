# An import made the peer forget how its output folder is spelt

**Found by** a model testing our fix for swapped drives. The peer's `--out` was a link to a drive, and `import` was given the real path. The next start without the drive failed, and did not wait.

**Cause.** That fix let `import` rewrite the record of the drive, with its own spelling.

**Fix.** It keeps the recorded spelling of the same folder. No cost was seen.

**Test.** `test_a_peer_still_waits_for_its_linked_drive_after_an_import_by_the_real_path`.
