# A withdrawn bundle's pointer could come back after a failed sync and a power cut

**Found by** `EveryCall.Failure/WithdrawalOfWorkOfAFolderWithNoLinks`, once one read less at the start had changed the disk's draws.

**Cause.** A failed sync may lose the pointer's removal for good. The peer then made a pointer to nowhere, and removed that at the next try. On the simulated disk, that uncovered the old one again. Whether a real file system would is not known.

**Fix.** The pointer to nowhere stays, until a later version takes its name.

**A wrong guess.** The search of the output folder was thought to have mended the link.
