# A site's go does not rest on a spelling

**The problem.** `fleet --site "Dar'a"` gave a go while a laptop with the label `Darʿa` was not ready: its label "showed" that it
was elsewhere. A model testing the release found it. Two earlier fixes had each added a class of characters to ignore. The town is
also Deraa and درعا, so no comparison of texts can end this.

**The rule.** A machine that is not ready is left out of a site only if `--expect N` is given, and N machines have the site's label or
row without it. Otherwise the verdict is UNCONFIRMED. A label that is spelt otherwise then only makes the count fall short.

| Option | Result |
|---|---|
| More characters, or an edit distance | Misses درعا, and would join `camp-1` and `camp-2`. The two half rings are now ignored all the same, so that the site is one row |
| Trust the roster's column of sites | A roster that `--csv` wrote has the laptops' own spellings. The new test has such a roster |
| Go by round trips | Not built. A convoy is a site for the verdict, and shares no network |
| Have the operator name every other site | Not built. It is as safe, but there may be hundreds |
| A number | Three spellings give a go on 5a6e004d, and none does now (`tests/system/test_nobody_left_out.py`) |

Machines with no label are judged with a roster, but do not make up the number. If they did, the office would stand in for the misspelt laptop.

**Cost.** `--roster all.csv --site convoy` needs `--expect` while some other site is not ready. A roster of the convoy alone needs neither.

**Left.** An `--expect` that is too low is believed. The go then names the unready machines that it left out, with their labels.
Also, two first contacts in one cut-off camp vouch for each other if their labels are different words (an expected failure in
`test_cut_off_camps.py`). Never letting them would make every count UNCONFIRMED while a publisher that is also a first contact is off. A handshake's
round trip is only an upper bound, so it cannot prove that they are apart.

Supersedes: bug-late-typographic-site.md
