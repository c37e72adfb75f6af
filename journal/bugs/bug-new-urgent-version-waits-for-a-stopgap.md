# An urgent version waited for a stopgap after its holder had come back

**Found by** a model testing the core, behind a relay, and by a model testing our fixes, on a broadcast. A laptop with most of version 2 stayed on a slow version 1 for minutes. Both were our own regressions, from letting a peer fall back by those ways.

**Cause.** Only a whole offer ended the judgement that the newest could not be had. Neither a relay nor a broadcast makes one.

**Fix.** The newest gets another try when it comes back on the air. Behind a relay, a more urgent one is tried after 30 s, and then ever more seldom. The two cases take 18 and 19 s.

**Cost.** Each vain try takes 10 s from the stopgap.

**Test.** `PassedOnVersions.MakeWayForAnUrgentOneThatComesBack`.
