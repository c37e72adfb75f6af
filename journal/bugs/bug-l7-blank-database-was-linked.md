# An update gave a database two names

- **Found by:** a model testing writers and databases.
- **How it showed:** A database made with `echo >` was hard-linked into the next version. Two programs then had one file
  with two logs, and a committed row was lost.
- **Cause:** Only files whose size is a multiple of 512 were examined. SQLite also opens a file of one byte, and one
  with bytes after its last page.
- **Fix:** The size test is gone from the linker, the wait and the disposal.
- **Test:** `test_blank_databases.py`.
- **Cost:** The first bytes of every file are read once more in an update. That was not measured.
