# Each start wrote the whole packet log again

**Found by** a model testing weak machines. With 900 MB in the log and a disk of 25 MB/s, two runs of 45 s saved nothing.

**Cause.** The last process might have been killed after a failed sync, and only writing again makes such bytes durable. Nothing said how far the log was sound.

**Fix.** A record follows each successful sync, and vouches for all before it. A start writes again only what follows the last one. The record need not itself be durable, and earlier releases pass over it.
Reading the log from the medium would have proved its bytes too, but not its name.

**Test.** `CostOfAStart.SparesThePacketsThatACleanStopHasSaved`.

**What is left.** A start still reads the whole log, to find its records.
