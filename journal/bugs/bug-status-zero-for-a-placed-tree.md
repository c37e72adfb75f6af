# `status` showed 0 bytes of a withdrawn version that was all there

**How it showed.** Mixed seed 3359, at f7dd6568 only: "status shows 0 of 33319 reported bytes". That commit was built again, and made to list its disk at the violation.

**Cause.** A trial for other machines had withdrawn the version, and the peer stopped between placing the tree and showing it. `status` took `unshown` to mean that the tree had been taken
out of service, and set the totals to 0. But that flag also marks a tree that is yet to be shown.

**Wrong guesses.** The tight disk played no part. And `status` did name the withdrawal, which the list of known issues had denied.

**Fix.** The totals fall only once the version has lost its home. The test is in `report_test.cpp`.
