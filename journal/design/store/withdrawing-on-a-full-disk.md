# A withdrawal removes only its own spare before it is durable

**The problem.** On a full disk, `withdraw` made room by removing ever more: its spare, other bundles' spares and chunk lists, then the
bundle's snapshots, and at last its records. If another program took that room, the withdrawal failed and the publisher no longer served
the version. A test that fills the disk in that instant showed it every time. Three earlier fixes had each added a step or a guard.

**The rule.** Before the withdrawal is durable, only the 256 KiB that were set aside for it may go. If that is not enough, the command
fails with nothing else changed, and says to free 1 MB.

| Option | What it gives | Why it lost |
|---|---|---|
| Keep the last resort, and probe for room first | A bundle with no spare can be withdrawn from a full disk | The probe and the write are two moments, so the loss stays |
| Put the records back after a failure | The same | That needs the very room that was taken |
| Also give up other bundles' spares | One more chance | The next bundle then cannot be withdrawn, and under root's reserve they went for nothing |
| Also give up the bundle's own chunk list | Enough for a bundle of 30 MB | A refusal would then change something, and every start of a peer sets a spare aside anyway |

**Cost.** A disk that was already full when a spare was first to be set aside refuses a withdrawal until a few blocks are free.

**Tests.** The last two of `tests/system/test_refused_withdrawals.py`. Two tests that demanded the last resort are gone.

**Deleted.** The last resort and `takes_a_file`: about 20 lines.

Supersedes: bug-s7-withdraw-on-a-full-disk.md, bug-53-withdraw-on-full-disk.md
