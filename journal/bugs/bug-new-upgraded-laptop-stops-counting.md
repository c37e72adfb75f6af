# An upgraded laptop that was seen ready stopped counting when it was off

**Found by** a model testing the go. A colleague came back with the laptop's card from 087e4df. A watcher with a saved roster said NO-GO, and a fresh one GO.

**Cause.** The old card has no date, so a saved card could not outrank it. That stayed so after a keeper had spoken for the saved run too.

**Fix.** The watcher notes the keepers' ages apart from saved ones. If those, the counts of starts, and any dates agree, the earlier run is dropped.

**Not chosen.** To take the later release for the later run would give a wrong GO after an old image was restored, with a wrong date on the watcher.

**Test.** `ASavedRunOutranksOneOfAnEarlierReleaseOnceAKeeperSpeaksForIt`, which failed before. It cost nothing.
