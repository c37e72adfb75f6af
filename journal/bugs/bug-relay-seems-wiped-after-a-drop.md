# A relay box seems wiped once every version has been dropped

- **Found by** a model testing pushes.
- **How it shows.** After `key replace --drop` of the only bundle, and a restart of a first contact that only relays, every push is refused.
- **Cause, by reading.** A relay box forgets heads that are not trusted, and its trace says that it has had some.
- **Still open.** The refusal says to publish once without `--push`.
- **Test.** `tests/system/test_push.py`, expected to fail.
