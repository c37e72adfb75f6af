# Two waits in the choice of a target

- **Found by** a mixed seed of the fault suite, and by a test that failed once.
- **How it showed.** A peer fell back on an older version that its store could not finish, and never tried the newest again. A laptop with no neighbour and the head of an update never made a lost link again.
- **Cause.** A target that takes no data never counts as starved. A repair went ahead only if the update was known to be much larger, which it is not before its index or its patch is here.
- **Fix.** After a minute, a blocked target gives the newest another try. After 10 s alone, a repair that needs no neighbour goes ahead.
- **Test.** `TheNewestGetsAnotherTryWhileTheOlderOneIsBlocked` in `tests/node/versions_test.cpp`, and `tests/system/test_heard_versions.py`.
- **Cost.** While neither version can be finished, the peer changes between them, and checks the older one's files again each time.
