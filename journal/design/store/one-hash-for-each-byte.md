# Each byte is hashed once

**The problem.** A profile of a bundle of 2,000 files showed what benchmarks of one file hide. Nearly every segment spans files, and the record of each file's part
was a second SHA-256 of all bytes. An update then hashed the unchanged bytes twice more: to prove them, and for that record again.

**The rule.** That record now has a 128-bit XXH3. It only says which file of a segment that has failed its signed hash is to blame, so it must withstand accident, not a forger.
Earlier records still count. And a new version inherits the fingerprints of the segments that it shares with those already open.

| A laptop's processor seconds, 795 MB in 2,000 files, one run each | Before | After |
|---|--:|--:|
| First delivery at 1 Gbit/s | 4.8 | 4.1 |
| An update of 50 kB | 2.1 | 0.7 |

The first row is the record's gain alone, about 0.7 s, and the inheritance gives the other half of the second. This processor has SHA instructions, so others gain more.

| Option | Why it lost |
|---|---|
| Write the record in the first scrub | For up to an hour, an edit of one file would leave its neighbours unprovable, and so kept for good |
| Inherit the proof too, and read nothing | A byte that has decayed since the last scrub would pass into a new `complete` |
