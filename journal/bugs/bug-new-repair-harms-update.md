# A repair that went ahead of a slow update harmed that update

**Found by** a model checking recorded histories, in the fix of [bug 20](bug-20-installed-version-unwatched.md). Release 087e4df has none of this.

- A repair without room deleted 50 MB of an update, when a later head was known.
- A repair took the room that was reserved for the update, which then stayed stuck on a full disk.
- A repair that could not be made was tried every minute. Each try restarted the update's search of the old files, or moved the peer on
  to the newest of a stream of versions. So no update ever finished.

**Cause.** The repair was made the target as a fall-back is, and the update was given up like any other target. It lost its reservation,
its protection as the version being fetched, and its standing as the version to finish.

**Fix.** The update is now paused, and a pause may cost it nothing but a bounded share of time.

- `Succession` takes over its reservation until it renews that. A repair's copies take only unreserved room, which protects other bundles too.
- Nothing that is saved of a later version is dropped for an installed one. A head that is only remembered no longer changes the target during a repair.
- `Targets` remembers whether the update was worth finishing, how many versions had been given up, and what had been copied.
- No repair begins until the update has run for four times as long as its search took. A first draft charged the search only to the next
  try, and the finder's update took 193 s in place of 97 s. So it did when a repair could begin at the very start of the search,
  since that request waited behind hundreds of others in the store's queue.
- A version that has been replaced is not paused, since its holders keep it for only 20 s after the last request.

Undoing the two commits would have let damage wait for a slow update again. Predicting a futile repair in the `Sentry` was not built: it would
repeat the repair's own checks, and the bound is needed anyway for those that it missed.

**Tests.** `Mending.*` and `Succession.ARepairLeavesAnotherBundleItsRoom` for the store, `RepairsAhead.*` for the Node, and
`test_waits.py::test_a_repair_leaves_a_slow_update_its_room`. Each failed without the fix. The first store tests proved nothing about copies,
since the simulated disk clones files by default and still counts their blocks.

**Cost.** Damage waits for the update, or for more room, if both do not fit. That holds even while nobody has the update. It also waits while a replaced version
is being finished, and after a long search. A futile try still pauses the update briefly, at most once a minute, and a repair makes it search the old files again.
