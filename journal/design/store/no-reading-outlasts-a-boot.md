# No reading outlasts a boot

## The problem

After two runs that were too short for one check, a peer believed what it had read before the machine was off. A test
flipped a byte in that part, and the peer reported `complete`. No short run reads every byte, so a peer either believes old readings or
does not finish. The first promise decides.

## The rule

A check carries on only after a clean stop, within one boot, one mounting of the drive and one day. Otherwise it begins again.
The count of short runs, and the scrubber's note of having caught up, are deleted, about 15 lines. The bookmark keeps the count's place, so 0.3.1's still opens.

A laptop that is never on for one whole check gets no go, and a kill begins a check again. Both were expected failures, and are now
plain tests of that behaviour. A withdrawal still ends in short runs, since it puts the files that it has read out of every program's reach.

## The fault suite

`short_runs` switched a machine off after every run, and demanded that it finish. That demand is the opposite of the rule. Now the first six
runs end with the power off, and later ones stop only the peer. The runs are as short, the disk is as slow, and the host must still finish in them.

## The stall of an update in short runs

About one seed in a hundred of `short_runs,update` never finished. We had put that down to the simulator, in which one read can take most of
a run. That was a wrong guess. A trace of every read in seeds 8 and 299 showed the same at each start: the linker, reading staged files.

A file that was staged but not yet in the ledger passed for one that had been taken over from a pruned version, since it had its whole length and another date than the
ledger's. Such a file is read from the medium before anything else, and that reading leaves no record. But ordinary copies look so too, as they keep the installed file's date,
and so do the version's own files if the ledger never got its stamp.

| Option | Outcome |
|---|---|
| Leave whole segments to the later check | It cured seed 8 and not seed 299, whose files share segments. It would also have counted bytes that only the cache had |
| Take only a file that is dated before the installed version, and is no copy of one of its files | Chosen. Both seeds finish. After such a kill, a test's update reads under 1.2 bundles where it read 1.86 |

A database that really was taken over, just before a kill, is still read once in one run.

Supersedes: bug-late-update-stalls-in-short-runs.md
