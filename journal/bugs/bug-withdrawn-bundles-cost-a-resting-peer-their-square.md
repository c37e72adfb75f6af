# Withdrawn bundles cost a resting peer the square of their number

**Found by** a model running [1,000 real peers with a long past](../design/testing/a-thousand-laptops-with-a-past.md). With 80 bundles and 40 withdrawn ones, 250 idle peers filled eight cores, and called their disks stuck.

**Cause.** Every 2 s, each withdrawn bundle looked for files that might have come back. A look lists the folder that all bundles share three times, and that has four entries for each bundle.
Those listings were over half of the profile. The next profile showed the same mistake elsewhere: each glance at a previous version was taken for pruning, and so was followed by a sweep of that folder.

**Fix.** The pause between looks is 100 ms for each bundle, and at least 2 s, so nothing changes for up to twenty. A live question now starts a look and waits for it, which it did not before. A glance starts no sweep.

**What lost.** One listing, shared while the folder's time stands, would keep the 2 s. But FAT's times are too coarse for that, and a stale listing would be a false go.

**Cost.** With 500 bundles, withdrawn files on a drive that returns can stay for 50 s, unless somebody asks the fleet. `status` and `verify` look for themselves.

**Test.** `tests/store/cost_of_rest_test.cpp`. One such peer alone went from 33 and 38 ticks in 20 s to 22 by the first change, and to 16 with both, on a busy machine.
