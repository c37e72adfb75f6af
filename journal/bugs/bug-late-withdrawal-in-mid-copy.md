# A publisher logged damage when it withdrew a version

**Found by** mixed seed 2484.

**How it showed.** It announced that saved data was damaged or missing.

**Cause.** `withdraw` removed the snapshot from which the peer was copying.

**Fix.** The copy goes on from the published files. If those have changed too, the data really is missing, and the event
says so.

**Test.** `APublisherThatWithdrawsAVersionWhileItCopiesIt.AnnouncesNoDamage`.
