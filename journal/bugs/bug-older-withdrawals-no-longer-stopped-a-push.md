# Withdrawals of an earlier build no longer stopped a push

**Found by** a model testing [the list of earlier contents](bug-a-push-sent-older-withdrawn-files-again.md). No release had it.

**How it showed.** After a withdrawal or a rollback by 6335d834, a push of the very files that it took back was signed.

**Cause.** The list replaced two fields, and nothing read those any more.

**Fix.** They are read into the list, so later heads inherit them too.

**Test.** `SignedHead.TakesBackTheContentsThatItNamesByNumbers`.
