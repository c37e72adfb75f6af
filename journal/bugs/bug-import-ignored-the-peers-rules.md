# `import` ignored priorities, spare room and `no-database-wait`

**Found by** a model testing backups, restores and sticks. On a tight disk a less urgent bundle took the room, and another bundle's previous version was not deleted.

**Cause.** It opened a store for one bundle at a time, in order of name, and did not read that setting.

**Fix.** It reads the setting, and takes withdrawals and then the most urgent bundles first. If the room is short, it tries again with a store that also has the finished bundles.

**Test.** `tests/system/test_import_like_a_peer.py`.

**What lost.** One store for all bundles from the start would read every byte on the machine at each import, and would carry on with downloads that the stick cannot feed.
