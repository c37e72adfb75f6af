# GO beside a clone that is not ready, while its link fades

**Found by** a model testing the go. It paused the bad clone as the count began, or both clones while `fleet --wait` ran.

**Cause.** A run that had gone was judged only if a roll call had found it beside the other, and only while the other was heard.

**Fix.** Every run that was heard in the last 20 s is judged, unless the row's run is a restart of it. If clones were heard side by side and
fall silent together, only the copies that both have count, and both cards are saved.

**Tests.** `ACloneThatOnlyItsKeeperSpeaksForIsJudgedUntilItIsSilent` and `OfClonesThatFallSilentTogetherNoneHasTheLastWord`, which failed before.

**Cost.** The go can wait until 20 s after the end of an unready run, if the next run follows a restore or an upgrade. The
[first fix](bug-new-go-beside-a-cloned-standby.md) had avoided that wait, but such a run cannot be told from a clone's.
