# A reading counted though a write was under way

- **Found by:** a model testing the store.
- **How it showed:** `complete` stood over wrong bytes after a write of 8 s, and after a mapped write on an overlay over
  tmpfs.
- **Cause:** Linux dates a file when a write begins, and the check overtook it. The overlay hid its layer's type.
- **Fix:** The proof notes each file that another program has dated, and reads it again unless it was first seen without
  a writer. An overlay counts as memory if its files have no map of blocks.
- **Test:** `test_unfinished_writes.py`.
- **Cost:** A written file does not count while it stays open, even with the right bytes.
- **Wrong turns:** At first a new date at the start was enough for that, so a copied `OUT` with an open database had no
  go. The earlier verdict also let a modified copy fetch its lost segments.
- **Still open:** A write that is under way as the peer starts is found only when its file is closed, or by the patrol.
