# A waiting update took the name away every second

**Found by** a model testing the store.

**How it showed.** A program opened a database 40 times a second by its real path. `OUT/NAME` was missing 31 times in 30 s.

**Cause.** Each try took the name away, and only then saw whether the databases stayed quiet.

**Fix.** After a vain try, the next ones first wait for half a second of quiet with the name in place. The eighth, and one a minute after that, still go at once, since only a missing name stops a program that goes by it.

**Test.** `ABusyDatabase.SeldomHasItsBundlesNameTakenAway`.

**Cost.** Such a program still holds the update up, and the name is missing for 50 ms once a minute meanwhile.
