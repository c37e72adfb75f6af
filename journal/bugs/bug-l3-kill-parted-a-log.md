# A kill parted a lone database from its log

- **Found by:** a model testing writers and databases.
- **How it showed:** On exFAT the peer was killed between the two moves. A program then opened the name, and SQLite
  deleted the log.
- **Cause:** No call moves two files.
- **Fix:** A copy of the log goes ahead. It is used only if the log does not arrive and the file's date is unchanged.
  Waiting for the log to be folded was rejected, since after a crash no program may ever fold it.
- **Test:** `test_parted_logs.py`.
- **Cost:** One copy of the log.
- **Wrong turns:** On a full drive the copy held up a withdrawal, so it is now skipped there.
- **Second fix:** On a full drive the copy goes to the state folder, or is a hard link. A model testing the fix found
  that a failed copy held up an exchange, which needs none.
- **Still open:** With no links and no room on either disk, the switch waits. The loss through a connection from before
  the upgrade was not reproduced.
