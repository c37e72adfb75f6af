# Bug 48: a share or seed that hangs or goes stopped more than itself

**Found by** models testing histories and the documents' caveats. Two of its forms are fixed, and two are open.

**A seed that is unplugged** was never fetched, since only a seed that had never been whole was given up. Now one that stays missing or empty
for 20 s becomes a download, unless it lies at `OUT/NAME`. If it returns before anything has arrived, it is served in place again, so a
disk that is too small for a copy is not stuck. Test: `Places.ASeedThatStaysAwayIsFetchedButOneThatComesBackIsNot`.
At first a changed seed was given up too. A program then read its own changes there while the copy in `OUT` got a go.

**A seed that hangs while it gives bytes to a download** held up the bundle, since only the first probe was guarded. Now each scan and
read of a seed runs on a thread that can be left behind. It is given up when a probe beside it gets no answer either, so a share that is
merely slow is still used. That costs a thread for each read. Test: `test_a_seed_that_hangs_while_it_gives_its_bytes_is_done_without`.

**Open, and not attempted.** A seed that matches is checked and served in place, and those reads change the store's own state, so they cannot
be left behind in the same way. A peer does not start while its output folder hangs. Both are in `tests/system/test_open_places.py`. An
export that is given as a seed is not guarded either.
