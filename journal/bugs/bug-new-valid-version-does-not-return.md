# A laptop that had a thief's version does not get the valid one back

- **Found by** a model testing keys.
- **How it shows.** After `key replace` the laptop has no `OUT/NAME`, and gives no go, until the office publishes again.
- **Cause.** An untrusted version casts doubt on every lower one from before the replacement.
- **What failed.** [The first fix](bug-k3-thiefs-version-stays-shown.md) went back to the valid version, and gave wrong answers in four ways.
- **Why it stays.** If the replacement had not heard of the version, the laptop has the very same records as one whose publisher was restored from a backup. There the untrusted version is the honest one, and going back gives old files under a go. Only the operator can tell which. After `--drop` the operator has told, but the records do not carry that. We did not add it, since publishing the same files does as much and no peer has to go back.
- **Test.** `test_the_version_before_a_dropped_one_returns`, which is expected to fail.
- **Looked at again,** by reading. `--drop` says only that a version may be a thief's. If it was a colleague's fix, going back would give older files under a go, which the guarantees forbid. Signing the older files anew in `key replace` would do the same harm.
