# P8: smaller faults of the page, and a roster's title

**Found by** a model using the page in a browser.

**How it showed.** Copied rows took five lines each and could hold a formula. A selection froze the table. Trials were
tagged as old. The advice and the plot did not say what they were about. A damaged copy read 100% while it was checked.
A roster with a title was refused.

**Cause.** Copying was left to the browser, and lists were either replaced whole or left alone. No title could be told
from a name.

**Fix.** The page writes the copied text itself, and under a selection replaces only the cells that changed. It shows no
figure until a check has ended. A title is one cell with more words than any name, numbers aside. The command names it,
and judges a machine that is called so.

**Test.** `tests/system/test_page_lists.py` and `tests/system/test_evidence.py`, seen to fail on b96d476.

**Cost.** None.

**What failed.** A model testing the fixes sorted a list so that `Base Camp` stood above `Name`, and lost that machine
as a title. A title now needs an empty row beneath it, which no sorting leaves.

**Left.** A title with no such row, of one word, or such as `Convoy 7`, is still refused: see [roster.md](../design/fleet/roster.md).
