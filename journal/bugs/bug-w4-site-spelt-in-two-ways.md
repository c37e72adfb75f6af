# W4: `--site` left out laptops when a site was spelt in two ways

**Found by** a model testing the fleet's answers. The mistyped row had been called a limit.

**How it showed.** A go for a camp with a laptop that had never run, or whose command had failed.

**Cause.** A row was left out unless something put it at the site, and any machine's label could cancel the roster's
word for it.

**Fix.** `verdict/sites.cpp` gives each row one place. A row is elsewhere only if a machine that has been heard shows
that. Spaces and punctuation in a label do not matter. The summary names those left out and those in doubt. A site that
nobody has gets no go from a machine with no label.

**Test.** Four spellings in `tests/system/test_evidence.py`, seen to fail on b96d476, and more in
`tests/verdict/machines_test.cpp`.

**Cost.** Two new false alarms, both named in the verdict. A site of the roster where no machine was ever heard holds up
the go of every other site. A laptop that has moved here brings its old site's rows into the count until its row is
corrected. Each leaves just the facts that a slip does.

**What failed.** Dropping all punctuation would have made ward 1-1 and ward 11 one site, so a gap between digits counts.
