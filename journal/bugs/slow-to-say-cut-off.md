# `status` went on saying "in touch"

**Found by** a model testing what readers see. A lossy camp took up to three minutes or more, and a frozen peer or a read-only disk never ended it.

**Cause.** A dead connection counted for 100 s, and the laptops then counted their distances up to 16 with slow repeats. `status` believed a file that the peer might not be able to write.

**Fix.** A neighbour that has left pings unanswered for 45 s is no way to a source, and a rise in distance is sent three times. `status` asks the peer, and a peer that does not answer is not in touch.

**Test.** `tests/census/touch_test.cpp`, `tests/system/test_own_word.py`.

**Cost.** Two more small messages for each rise. `out_of_touch_since` can still be late by up to those two minutes.
