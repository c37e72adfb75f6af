# `status` said that a removed version stays installed

**Found by** a model that checked a record of requests.

**How it showed.** A publisher withdrew a bundle that it had in `OUT`. Another publisher's version of the same number won over the withdrawal, and the
first published again before it had fetched that. `status` then gave `older_version: 1` and "v1 stays installed until then", though `OUT/NAME` was gone.
It said the same of a copy that the owner had deleted before publishing.

**Cause.** The record of a removed version still says "installed", and only a head that forbids it says otherwise. A later head normally does, by its floor.
One that descends from the withdrawal's rival has no floor, and `History::sweep` kept the old record and dropped the withdrawal's.

**Fix.** The sweep keeps the record that forbids the installed one for as long as it keeps that. And `status` names no older version beside a complete
one, since a version that is served in place is complete only when `OUT/NAME` has no other.

**Tests.** `Withdrawal.StaysOnRecordForAsLongAsTheVersionThatItRemoved`, and
`test_a_copy_that_its_owner_has_deleted_is_not_called_installed_beside_a_publication` in `tests/system/test_withdrawn.py`. Each fails without its half of the fix.

**Cost.** One more record stays until the next install. A withdrawal that an earlier release has dropped does not come back, so there `status`
can still name the removed version while a later one is being fetched.

## Two leads of the same model that broke no promise

- **Two heads with one number and the same files** made `progress` for that number start again with no `discarded`. They are two versions, and nothing is
  discarded: the second copies the first one's segments. In my run a peer printed `complete` for the number twice and fetched no packet for the second.
  I did not see the totals at 0, as the copying was too quick. `docs/commands.md` now says that each has its own totals.
- **`status` showed a withdrawal, and after a kill 0.1 s later called the old version complete.** `status` also asks the running peer, which knows a head
  before its disk does. To hide that head would call an outdated copy complete on a disk that takes no writes. It was shown as not carried out, with no
  bytes saved, and the later answer said that there may be newer versions. Seven kills of mine, four of them at once, did not hit the gap. `docs/disks.md` now has the case.
