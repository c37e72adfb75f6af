# Bug 57: more than one copy crosses a site's link, and a starved peer takes useless packets

**Open. Nobody has attempted a fix in this round**, which went to losses and wrong answers first.

**Found by** a model that compared the promises with the journal's figures and the matrix's baseline.

**How it shows.** Both are simulated, at 0415353. At e3aac41 the tests read 7.0 copies and 5.8%.

- Eight laptops share a radio channel of 15 Mbit/s behind a link of 20. On five seeds, 3.4 to 6.6 copies crossed the link. Without
  the shared channel 1.06 did (one seed).
- Two of ten laptops have 0.35% of a core. Over three seeds, 9.7% of their packets added nothing, against about 1% with a whole core
  and a limit of 2%. The matrix starves them half as much and misses that limit on about one seed in five, so its check was once
  loosened to the median. It still is.

**Likely causes**, from reading alone. Members that fall behind fetch from outside too, and on one channel that makes each of them faster
(`src/site/trials.cpp`). The useless packets were not traced.

**Tests.** Expected failures in `tests/system/test_open_links.py`, in the simulator. None covers the 1.93 copies that once crossed a
region's link, or the audit's two untraced readings of 1.62 and 2.01.
