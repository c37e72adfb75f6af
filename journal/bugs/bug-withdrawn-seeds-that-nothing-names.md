# Some withdrawn seeds still got a go

**Found by** models that tested withdrawals.

**Cause.** A seed counted only if it had been seen to have most of a version. One that differed in over half its bytes did not match, and a machine that first started after the withdrawal had no index.

**Fix.** A seed now counts unless it is known to be something else. It is akin to a bundle if it has one of its files by name and size, or most by name. After a withdrawal it prevents a go if it is akin to that bundle
and has been neither a later version nor another bundle, or if it is akin to none.

**What failed.** At first a seed that was akin to two bundles counted for both, even if it had been a whole copy of one. Mixed seed 123 then never finished.

**Cost.** In a fleet that has ever withdrawn anything, a seed that is akin to nothing prevents a go until it is removed or no longer given. So does an inexact seed of a bundle that was withdrawn and published again.
A sound seed draws that warning until its index has come, so `--exit-when-complete` waits 10 s before it gives up over withdrawn files.

**Two kinds were left out at first:** an encrypted export, and a seed that hung at the start. Now every seed is noted. An export's label says which version it is. A seed that hung and is akin to nothing is never looked at,
since that would hang the withdrawal. It prevents a go until the peer starts with it answering, or without it. Both tests in `test_unknown_files_at_a_withdrawal.py` were expected failures before.

**Test.** `tests/system/test_withdrawn_seeds.py`.

**Why the false alarm stays.** A seed that is like no bundle by its names may be the folder above a bundle's files, or have them renamed, and reuse finds them all the same.
To clear a seed that was once compared with the withdrawn version, or by a sample of names in the withdrawal, would leave those under a go. Only its content could tell,
and a withdrawal removes the index for that. Neither was built.

**Expected to fail:** `test_unknown_files_at_a_withdrawal.py`, for the false alarm.
