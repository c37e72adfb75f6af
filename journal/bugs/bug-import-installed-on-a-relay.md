# `import` installed on a relay

**Found by** a model testing the clients. It showed only before the relay's peer had first run.

**Cause.** `import` knew of a relay only from the peer's record, and did not read `relay-only` in `kestrel.toml`.

**Fix.** It reads that setting.

**Test.** `tests/system/test_import_like_a_peer.py`, `test_a_relay_installs_nothing…`.
