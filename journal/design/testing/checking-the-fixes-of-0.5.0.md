# How the fixes of 0.5.0 were checked

Three models tested 0.4.0 afresh, and found 29 bugs. Seven more, who had written none of the changes, tried the fixes. They found nearly 30 more, about half of them made by those fixes.
Most were mended by their finders. The last of them ran only some of those mends, and read the rest. What stays open is in the README.

**Scripts.** Of 221 earlier scripts for these rules and for older bugs, 219 passed shortly before the last changes. The set-up of two no longer runs: one needs a push past a paused first contact,
and one needs a laptop to install a version whose signer had missed a withdrawal. Each has a test here in its place, which a second model read and had made stricter.

**Recorded fleets.** Twelve histories with about 1,000 faults had no wrong byte, lost progress, crash or wrong go. Three failed a check: one for a stalled push, since fixed, and two by the recorder's own doing. Two more held on the last code.

**Fault tests that changed,** each read by a model that had not written the change:

| Change | What the reader said |
|---|---|
| The model orders versions by their last withdrawal, and a publisher that lost that record withdraws again | Seeds and limits are the same. But the model takes that number from the product's head, so it would miss a signer that forgot one |
| The suite deletes a seed that holds up a withdrawal | As strict, but nothing watches that seed afterwards |
| Seed 267's expected failure allows any number of stranded laptops | A little looser. It still allows no other violation |
| Three cases of databases run with `no-database-wait` | They follow the changed rule. No storm now has the wait on and a lease refused |
| One correction has two edits, and a slack of six segments | It had one edit and three |

**What went wrong.** One change overwrote a file of 23 tests with new ones of the same file name, and only its tester noticed. They are back. Compare the lists of tests' names before a release.
One seed behind relays began to fail through others' changes of timing. It was [a real bug](../../bugs/bug-a-lost-patch-starved-a-relayed-version.md).

**The cost.** `src/` grew from 105,960 to about 111,300 lines, where it was meant not to grow. Apart from a holder's memory, no fix was timed on idle cores. The matrix's 277 figures pass.
The thread sanitizer found no race in 37 tests of the web servers. The one with a hung share did not run under it.
