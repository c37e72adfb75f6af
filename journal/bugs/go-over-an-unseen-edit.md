# A go, and exit 0, stood over a file that had just been changed

**Found by** two models, one testing limits and one the clients. An edit among 500,000 files kept a live GO for over a minute. An edit just before the peer stopped kept its GO for good.

**Cause.** Files were looked at only on a timer, whose pause grows with the bundle.

**Fix.** A peer looks before it gives its word: at each new watch, again and again while a live question lasts, and before it leaves. Its card names the watchers that still wait, and their go waits too.

**Test.** `tests/system/test_own_word.py`, `tests/census/long_past_test.cpp`, `tests/verdict/unread_test.cpp`.

**Cost.** Each question costs every machine one pass and one more card. A stop takes one pass longer. A peer that was told to stop gives that up after 30 s, and its card then stands as after a power cut. Calling the copy unverified meanwhile was rejected: a laptop that lost power during the pass would have lost its go. A machine that nobody asks still looks only on its timer.
