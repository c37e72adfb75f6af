# Bug 53: `withdraw` fails on a full disk

**Found by** a model testing publishing and sticks.

**How it showed.** On a disk that was kept full, the second withdrawal failed. So did the first, after the state folder had been
moved with `rsync -aS`.

**Cause.** All names shared one spare file, which one withdrawal used up. It held zeros, so a sparse copy made it a hole.

**Fix.** Each name has its own spare, of noise. A withdrawal takes its own, and others' only if that is not enough.

**Tests.** `tests/system/test_spare_room.py`; all three fail without the fix. Both scripts pass.

**Cost.** 256 KiB for each bundle published here. A bundle that an earlier release published gets its own at the next `publish`.

**A disk that was full before this release first ran** has no spare. The memos of chunks, which may be lost, now give their room too. That is
enough for a bundle of 30 MB, as the test shows. **Still open** for a small bundle, or where no release has left a memo: a withdrawal must be
durable before anything that it replaces may go, and it needs a few new blocks for that. The last test is expected to fail.

**Tried: handing the withdrawal to the running peer**, which would keep it in the blocks of `STATE/stuck`. Each earlier release published 100 kB and ran
once, the disk was filled, and this release was started on it.

| Release | What it had left | Result |
|---|---|---|
| 9f02417 | No spare and no `stuck`. The new peer could make only an empty one | `withdraw` fails, and the peer has no blocks either |
| 087e4df | The shared spare, and `stuck` | `withdraw` works already |

So the idea could help only once 087e4df's one spare is used up. It was not built for that: `publications/NAME.last` would be missing, without
which a withdrawal that the fleet ignores gets a go, and a `publish` with the peer stopped does not read `stuck`. To give up the snapshot would pass the
test and help nobody, since neither release made one.
