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
- **Still open:** That kill on a full drive. The loss through a connection from before the upgrade was not reproduced.
