# An older withdrawn version came back from a backup, with a go

**Found by** a model testing the operator's tools: version 1, a backup, version 2, a withdrawal, and a restore of `OUT/NAME`.

**Cause.** Only the record of the last installed version outlived its tree, so any other version passed for the user's own folder.

**Fix.** The ledger and index of a version that was installed move to `STATE/past` in place of being deleted. The peer and `verify` share
`find_withdrawn_copy`, which tries them all.

**Tests.** `test_an_older_withdrawn_version_does_not_return_from_a_backup` in `tests/system/test_withdrawn.py`, which fails without the fix,
and `Places.TheRecordsOfPastVersionsDoNotPileUp`.

**Cost.** Up to 64 records or 32 MiB a bundle in the state folder. Earlier releases ignore them. The older version's own files go to `_aside`,
since the pruner compares the tree with the last version.

**Limit.** A version is not known again if it has no file in common with a remembered one: it is older than those, an earlier release
deleted its record, or this machine never had it. Nothing then tells it from a folder of the user's, which must stay.
Such a tree [prevents a go](bug-new-unknown-withdrawn-version-gets-a-go.md).
