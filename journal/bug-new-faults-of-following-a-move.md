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

**Cost.** A private bundle that is moved to a FUSE or NTFS drive that does have modes is copied again there.

**Left.** By reading: a publisher that was killed in a switch of its own copy still waits for the drive.
