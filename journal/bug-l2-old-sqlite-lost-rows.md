# SQLite before 3.39 lost rows

- **Found by:** a model reading the project's own records.
- **How it showed:** With 3.38.5, a program had an empty file open across an update. It then deleted the log of the next
  version's database, with a committed row.
- **Cause:** An empty file held an update only if it had a database's name.
- **Fix:** It also does if it has a writer and the next version has a file there. That run then lost nothing. Holding
  for every empty file was rejected, since locks and logs stay open for good.
- **Test:** `test_blank_databases.py` shows the wait. No test runs an old SQLite.
- **Cost:** Such a file can hold an update.
- **Still open:** A kill in the switch lets in a program that was waiting at the lease (`test_open_installs.py`). A
  guard would have to outlast the process, and none was built. Four recorded rows are still not traced.
