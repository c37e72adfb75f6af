# Bug 22, in part: a mapped write on tmpfs is not noticed

**Found by** a model testing the known issues.

**How it showed.** A byte was changed through a mapping behind the peer's pass. It reported `complete`, and the fleet said GO.

**Cause.** Only times told of a write, and tmpfs moves none for a page that was read first.

**Fix.** Such a write needs a writer. On tmpfs `store::Watcher` counts a file with one as a fault, and has a file hashed again when inotify says that
one has left.

**Test.** `tests/system/test_hidden_writers.py`, for an installed and a published file.

**Cost.** Only on tmpfs: an open and a lease for each file in each pass, an inotify watch for each file, and one more hashing after an install. A file that
is merely open for writing prevents a go there.

**Left.** With no watch to be had, or in a linked file between its check and the switch, the write is found only after `complete`.
