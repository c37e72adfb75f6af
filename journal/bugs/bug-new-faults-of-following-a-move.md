# Faults that came with following a moved output folder, and with keeping room over a restart

**Found by** a model testing those two fixes.

| How it showed | Cause | Fix |
|---|---|---|
| A folder that held version 1 was recorded as a complete version 2 until it had been read | One date that both share passed for a move, and the ledger stayed complete | A moved copy is not complete until it has been read |
| A private bundle that was moved to exFAT counted as complete, though anybody could read it | Only the setting of modes refuses such a drive | A private bundle is not followed onto a drive that may lack modes. It is copied, which finds that out |
| After such a move in mid-download, the rest was fetched onto that drive. This fault was older | Nothing checked a staged tree that was already there | Its top is closed before more is fetched |
| A publisher served nothing while its output drive was away | An old ledger about another folder made the bundle wait for the drive | A version that is published here does not wait, unless a switch is unsettled |
| A resumed download that was refused kept its room from others | The share ended only when a download renewed it | A refusal ends it too |

**Tests.** `tests/system/test_moved_out.py`.

**Later,** a model ran the leads that a reading of these fixes had given. Each new test is in the same file, and failed before its fix.

| Lead | What it showed | Fix |
|---|---|---|
| A private bundle is moved to a FUSE drive that has modes | All its progress was discarded, as "damaged or missing" | Every move is followed. The refusal now comes where an installed copy is taken up |
| An exFAT drive takes the very place of the folder, as a model testing the store showed | The private bundle counted as complete, and was open to all | The same. It is refused if the peer cannot close its own lock there |
| The folder is renamed on its drive, and the drive is late, as that model showed too | The peer filled the bare mount point, and forgot the drive | Any folder beneath the recorded mount point waits for the drive |
| A kill in a switch, then a new `--out`, and the former folder may not be read | After a minute the version was left out. The peer went back to the one before, and `status` failed | The version counts as staged there, and its loss is announced |
| A kill or an update while an edited, moved copy is being read again | No fault in 12 runs: both edits reached `_aside` each time | None |

**A model testing those fixes** found two bugs in them. Their tests are in the same file, and failed before.

| How it showed | Cause | Fix |
|---|---|---|
| A private bundle was refused on a FUSE drive that lets a group read everything | Any access by the group counted as open | The group may read, as it may a private bundle |
| After a move from exFAT with `umask=077`, a public bundle was closed | The mount's modes were read as the owner's wishes | A former drive that shows made-up modes for the peer's lock has no wishes |

**Open.** A publisher that was killed in a switch of its own copy waits for its absent drive, and says so. Its test is expected to fail. No fix was
written: serving before the switch is judged would let every later step act on a ledger that may name the wrong tree, which risks work to save a wait.
