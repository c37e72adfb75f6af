# `key replace --keep` hid the version that an updating laptop still used

**Found by** a model reading the code, and then shown on the real program.

**How it showed.** A laptop with twenty long names had heard of the next version of one. After the replacement that bundle was gone from its output folder, until the update came. One update was enough, where the reading had guessed 35.

**Cause.** The command learnt the ids of earlier versions from cards, and those are the first thing that a full card leaves out.

**Fix.** A head names its eight nearest ancestors by short id and number. `--keep` keeps those that the same machine signed, whether or not a card names them.

**Test.** The last of `test_replacing_with_all_in_view.py`.

**Cost.** Up to about 80 bytes in a head, and 256 in the replacement for each kept bundle.

| Not chosen | Why |
|---|---|
| Keep by the marks that heads have already | A thief can sign a head with a given four bytes |
| Give earlier versions a higher rank on a card | It fails when many bundles are updated, and takes room from the count |
| Refuse while such a laptop is updating | One stolen laptop could hold up the replacement for good |

**Still open.** With a full card, a laptop that is nine versions behind, which is an expected failure there, or that is behind a version which an earlier release signed.
