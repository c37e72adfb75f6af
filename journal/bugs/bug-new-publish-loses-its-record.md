# `publish` gave 2 when its peer dropped the new record

**Found by** a model reading the code, and shown by stopping the command after each rename. The peer heard of a higher version just after the command had
chosen its number, and dropped the new ledger before the command had synced it. The command gave 2, which says that nothing was signed, and left no record that prevents a go.

**Fix.** A record that has vanished counts as written if a head that wins over it is known by then. The command gives 1 and says that the fleet will ignore it.

**Test.** `test_a_publication_whose_record_the_peer_drops_at_once_counts_as_ignored` in `tests/system/test_publish.py`, which fails without the fix.
