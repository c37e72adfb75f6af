# SQLite before 3.39 lost rows

- **Found by:** a model reading the project's own records.
- **How it showed:** With 3.38.5, a program had an empty file open across an update. It then deleted the log of the next
  version's database, with a committed row.
- **Cause:** An empty file held an update only if it had a database's name.
- **Fix:** It also does if it has a writer and the next version has a file there. That run then lost nothing. Holding
  for every empty file was rejected, since locks and logs stay open for good.
- **Test:** `test_blank_databases.py` shows the wait. No test runs an old SQLite.
- **Cost:** Such a file can hold an update.
- **Second fix:** A kill let in a program that waited at the old lease. A child now keeps the leases and puts the link
  back. Going back also stranded a writer of the new tree, so those wait at a lease too. See `test_switch_moment.py`.
  It costs a fork for each switch of a folder with a database.
- **Wrong turn:** A program that came by the old real path took the link from a waiting one. It now gives way.
- **Still open:** Programs on both sides of the exchange need two links at once, and a lease holds one for only 45 s.
  Readers of the new tree are not held at all (`test_open_installs.py`). Peer and child can be killed together. Leaving
  the name free between the versions would end all three, and break the switch in one step. It was not built.
- **Measured** with four writers on SQLite 3.38.5, on a loaded machine. In 320 plain updates no row was lost, before the
  second fix (6,071 rows) or after it (6,212). With the peer held briefly on both sides of each exchange, 9 of 496 rows were
  lost before and 4 of 516 after, in 20 updates with a kill. With no kill, 106 of 998 were lost before and 49 of 1,931
  after. Those losses were not traced.
