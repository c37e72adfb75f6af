# `rollback` on a restored publisher sent older content

**Found by** a model testing the operator's tools.

**How it showed.** The fleet had version 3. A publisher that knew only 1 and 2 rolled back, and signed the files of 1. That could win the tie, and with `--number` it won with a go.

**Cause.** A rollback names no files, so it is right only if its publisher knows the newest version. Nothing checked that.

**Fix.** A state folder that shows signs of a copy rolls back only while its peer has a neighbour. A disk image or a second publisher shows none. So a rollback also signs the number
whose content it has, and a machine that holds a later version, which the rollback does not descend from, keeps its files and protests. `import` goes by its protests too.

**Test.** `test_unseen_versions.py`.

**Cost.** One more field in a head, which 0.3.0 skips. A publisher that has moved and never has a neighbour must publish once before it can roll back. After a refusal the fleet holds two versions, with no go, until somebody publishes.

**What failed.** We first had the machine not *take* such a head, as with a trial for others. At a start the peer reads the heads that it passes on before it knows what it holds, and so took it after all.
The rule is now in `choose_target`, which the store asks too. Later a rollback came to [lose ties](bug-new-rollback-splits-the-fleet.md).

A model testing the fix found that any old record of the missed version counted, so a laptop that had installed the rollback turned back at its next start. Only the newest whole version counts now.
It also restored a backup of 0.3.0, which shows no sign of a copy. So `rollback` refuses to be a bundle's first skip, and any peer protests for a neighbour's version that a rollback missed.

**Still open.** A machine that does not hold the missed version, or runs 0.3.0, takes the rollback of a publisher that shows no sign of a copy. There is no go once a machine that knew of it is heard.
The publisher and a machine that never heard of it hold the very bytes that they would hold had it never been signed, so only a ban on all rollbacks would stop that. `test_open_rollbacks.py` shows it.
A laptop that has refused a rollback from a stick needs `--number` for the same files. We tried to have `publish` always sign a rollback's files anew, but then a routine publication of unchanged files made a new version.
