# Bug S1: a camp stalled beside a box with a sound link

**Found by** a model testing delivery. After ordinary faults, a camp whose only way in was one box made no progress for minutes.

**Cause.** A laptop with no way out could become the gateway: its own link had failed, or a neighbour that was frozen during a handshake had once
seemed to be an outsider. Once it cast, nothing could remove it. Being on a cast reset each member's timer of starvation, members that left the
dry cast still counted as awaiting one, and in a crowd members did not stand against a caster at all. There was a [second cause](bug-s1-needs-that-never-fit.md) too.

**Fix.** A cast holds members back only while it brings them data (`Site::has_run_dry`). A peer that gets nothing, and that no outsider
answers, ranks below every other candidate (`Site::is_stranded`).

**Cost.** None that the matrix shows: all 267 figures pass against the unchanged baseline. No format changed.

**Tests.** `ACamp.FinishesSoonAfterItsFaultsHaveStopped` (21 of 100 seeds were unfinished after 90 s before, and none of 221 after) and
`OnOneChannel.ACasterThatHasLostItsLinkGivesWayToTheBox` (21 of 40 before). On real sockets the four seeds of the script settled in 13 to 25 s.

**Wrong guesses.** Ending the resets alone took up to 48 s in a camp of six, because the job went from one stranded laptop to the next, and the box had to win a draw.
The relay was suspected, but an ordinary box stalled too.

**Still slow.** The worst of those 221 seeds took 86 s. After the faults, the source's rate stood at its least for about 50 s before it climbed. That was not traced further.
