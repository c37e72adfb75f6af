# Bug: a relay did not pass on the last whole version

**Found by** a model testing the core. While nobody had all of version 2, a new laptop behind a relay got no version at all.

**Cause.** A relay opened only standing heads, and a laptop fell back only to a version that a neighbour held whole, which a relay never does.

**Fix.** A relay also offers the last earlier version that it can get, and a laptop tries that on trust.

**Cost.** One more index in the relay's memory while an update spreads. The middle ones of four or more relays in a row keep it until the next update.

**Test.** `Relays.PassOnTheLastWholeVersionWhileNobodyHasTheNewest`. The script passes.

**Wrong guess.** Counting only the relay that first named a version would have kept two from holding it open for each other. But a relay often hears of
a head before any offer, so the second in a row passed nothing on.

**What failed.** A model testing the fix had two relays offer each other a version whose holder had gone. A laptop tried it for ever, and passed over an older
one that it could get. It now tries each such offer only until that runs dry (`Relays.DoNotKeepALaptopFromAVersionThatCanBeHad`). That takes it 31 s, where b96d476 took 11.
