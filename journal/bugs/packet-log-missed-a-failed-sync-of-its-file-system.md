# A packet log missed a failed sync of its whole file system

**Found by** mixed seed 123067 of the fault suite. After a power cut, 45 kB of reported packets were gone.

**Cause.** Another bundle's sync of the file system had failed, and taken the log's unsynced writes with it. The log's own sync then succeeded. Staged files heeded such failures, and the log did not.

**Fix.** After any such failure, the next commit writes the log again.

**Wrong guess.** The seed passed on the build before, so the new counting of equal records was suspected. That log had none.

**Test.** `Damage.AndByTheirPacketLogs`.
