# Only eight laptops that were off kept their go

**Found by** a model testing a fleet with a long history. Twelve finished laptops went off on twelve days, and `fleet --bundle maps` counted eight.

**Cause.** Each publication makes a new list of heads. A holder remembered sixteen, and a watcher asked for eight.

**Fix.** A list is kept for as long as a card names it, and is kept and sent as its difference from another.

**Test.** `tests/census/long_past_test.cpp`, with 500 bundles, 29 laptops, 174 publications and a restart.

**Cost.** A watcher opens at most 524,288 heads, which is a thousand different lists of 500 bundles. Machines beyond those do not count.
