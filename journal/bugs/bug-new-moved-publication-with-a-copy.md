# A publisher with a copy in `OUT` ignored the new place of unchanged files

**Found by** a model testing the clients. It renamed the published folder, published it again and deleted the copy in `OUT`. `publish` gave 0, and nobody got the files.

**Cause.** For an installed version, `publish` only asked whether the copy was complete, and left the old place in the ledger.

**Fix.** The new place becomes the ledger's origin, and the copy stays installed. `publish` writes that if the peer is stopped, and a running peer writes it itself.

**Cost.** A running peer then opens that version again, as at a start.

**Test.** `tests/system/test_moved_publication.py` fails without the fix, with the peer running and stopped.
