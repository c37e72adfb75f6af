# A peer crashed as it fell back on an older version

**Found by** mixed seed 5160.

**How it showed.** A segmentation fault, with more than four unfinished versions.

**Cause.** The old target's last commit dropped the surplus ones, among them the version that had just been chosen.

**Fix.** That commit takes nothing from other versions.

**Test.** `Corrections.LeaveTheVersionThatThePeerFallsBackOn`.
