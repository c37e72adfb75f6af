# A watcher forgot that two machines share a name

- **Found by** a model testing the fleet's view. The second way was found by reading the code.
- **How it showed.** One of two machines with one name passed for the other's spare, so a go could miss the one that was off. That happened if the second came in the last 30 s of a watch, or if one lost power late in a long watch. The other way round, a machine that was wiped during a plain count passed for two.
- **Cause.** A watch that ended before it could tell guessed by when the second key had come. And a watch grew calm before it could tell, after which it never could, since a pause counts as hearing.
- **Fix.** Two keys that are listed together count as two until the watcher can tell. No count ends within 12 s of their meeting, by when a wiped key has been missed, and the watch does not grow calm while a name is in doubt.
- **Test.** `AndIfItComesAsTheWatchEnds` and `AndIfOneLosesPowerLateInALongWatch` in `tests/census/namesakes_test.cpp`, and `tests/system/test_shared_names.py`.
- **Cost.** The first count that finds two machines with one name takes 12 s.
- **What we did not do.** The next watch could compare when the keys met with when the first was last heard. That rests on two clocks, and a wrong one would give a wrong go.
- **Left.** If a watch is broken off within those seconds, a wiped machine passes for two. Late in a watch, that is new.
