# 0.3.1 did not refuse a state folder of 0.4.0

**Found by** a model testing backups, restores and sticks. Started by mistake, it called the newer record damaged, and repaired the laptop back to an older version.

**Cause.** The heads had changed, but the state's format had stayed 3.

**Fix.** The identity and ledgers are written as format 4, and a peer rewrites its identity at its first start. The notes on a drive stay at 3, since an earlier release that could not read them would set a card back.

**Test.** `tests/system/test_formats.py`.

**Cost.** There is no way back to 0.4.0 with the same state folder.
