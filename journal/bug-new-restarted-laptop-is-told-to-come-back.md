# A laptop that was often restarted was turned away by its only contact

**Found by** a system test that failed now and then, and traced by a model fixing the store. After about 14 kills in half a minute, the source answered only that it was busy.

**Cause,** from reading. A source with no allowance left answers each of a few callers for 8 s in five minutes. A restarted laptop has the same id, and so had used up its time.

**Fix.** A caller whose handshake has succeeded has that time afresh at its next dial.

**Cost.** None seen. The number of such callers is bounded as before.

**Test.** `Allowed.ALoneCallerIsAnsweredHoweverOftenItRestarts`.
