# A camp with one of two first contacts got a go just after it was cut off

**Found by** the recorded check of 70dd0cd6, and traced by the model that ran it. Release 0.4.0 has it too.

**How it showed.** A camp was cut off together with one first contact, and a publisher outside signed a version. In the camp, `fleet` gave a go for the version before, also with `--live`. A script with five peers showed it in five runs of five.

**Cause.** A first contact counts as a source until a ping to another has gone unanswered for 3 s, and nothing sent that ping when a count began.

**Fix.** A source pings its first contacts as each count reaches it. In the simulated camp it now stops being a source after 4 s of the count, where it took 7.

**Test.** `Camp.HasNoSourceInACountThatBeginsJustAfterItsOtherContactHasGone`. **Cost.** One ping to each of a source's first contacts, for each count.

**What failed.** A system test that paused one first contact passed without the fix too, and was dropped. The first guess was that the wait was the 28 s between idle pings, which the simulated camp does not bear out.

**Still open, by reading.** A count lasts at least 3 s and the source needs about as long, so the rule is still a race. A card that vouched only after an answer to this count's ping would end it.
