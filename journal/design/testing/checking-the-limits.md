# Checking the work on the limits

The fixes between 6335d834 and faebc56a were tried by models that had not written them. This page says what held, and what did not.

## The goals

Figures are from single runs on shared cores, unless the row says otherwise.

| Case | Goal | Result |
|---|---|---|
| An urgent 100 kB to 100 laptops, beside 40 bundles; beside 500 | Twice the time with one, which is 16 s | 21 s; 13 s, on faebc56a |
| An update of 32 kB beside ten patched bundles | Twice its size | 68 kB, with control traffic |
| A first contact's memory, with 250 thin laptops | 200 MB | **210 MB** |
| A change of a link | Three quarters of the rate within 30 s | **6 of 375 simulated seeds miss it** |
| A box with a slow disk | Costs its camp under a fifth | 71 to 75 s, from 152. The lossy laptops alone need 61. **Once 96 s,** under load |
| 1,000 laptops with only TCP | A minute, with a go | 28 s if they are connected. **75 s** if the first contact starts last |
| The fifth promise beside a cast | 1.5 in each of ten pairs | Runs of 20: eight pairs took 1.31 to 1.48, and **one 1.59**. Runs of 200: **1.54,** simulated |
| The fifth promise over TCP | 1.5 | **1.48 to 1.6.** Plain TCP reaches 1.47 |
| Fresh mixed seeds | None of 5,000 fails | **6 of 2,400** from 91001, on faebc56a. 6 of 600 others failed on 6335d834 |
| [1,000 laptops with a past](a-thousand-laptops-with-a-past.md) | A delivery and a go | Exact copies, and **no go** |

Five of those six seeds pass on 6335d834. Any change of timing moves such failures, so that does not show whether their causes are new.
The speed of the link bed's cases was not measured again on idle cores. All 280 figures of the matrix pass.

## The recorded check

On 6335d834, 162 histories of real fleets with 7,205 faults showed three false alarms, which were fixed, and one fall of progress that was known. The check was repeated on faebc56a with fresh seeds:
29 histories, 1,606 faults and 460,493 checks. There was no wrong byte, fall of progress or false go. One check failed. After a withdrawal, a laptop kept three files that it could not prove to be its own, and so prevented the go. That is not traced.

The check does not judge speed, most promises about networks and casts, databases, upgrades, or bundles over 14 MB. Its own checkers were not tried on falsified records.

## What the fixes broke

Testers found about a dozen regressions. They included a lane beside a proxy that spent a metered link, a bundle that was never asked for, and a sound gateway that gave its job away. The first two, and the rest that could
lose or leak anything, are mended. [The rule for players](../../bugs/bug-a-download-was-taken-for-a-player.md) was undone. A save with mode 0600 that `chown` follows now closes a bundle, and that is open.

## Tests that are looser than they should be

| Change | The second reader's finding | Since then |
|---|---|---|
| One-way listeners get UDP and their uplink back when the faults end | Right for seven seeds. A program could have finished 31297 and 41227 | [Mended](../../bugs/lost-member-is-not-sought-by-another-uplink.md), and 31297 has no excuse. The members of 41227 never meet |
| The aged seeds' past was shrunk after one of them crawled | That fleet was not shown to be unfinishable | The past has up to 40 bundles again, and they may grow. Seeds 1 to 24 pass. [Such crawls](../../bugs/thin-channel-fills-with-traffic-that-brings-nothing.md) are open |
| `ALongHistory` went from 60 bundles to 40, with three seeds | Weaker, though it passes at 60 | It has 60 again |
| A camp's copies were judged by the mean of three seeds | Looser | Each seed's limit is back, as an expected failure |
| Three simulated misses became expected failures of one seed each | Looser | The narrow path has an upper bound again |
| A publisher's own trial became intended behaviour | It narrows the promise that only named machines install a trial | Kept, since [earlier manuals say so](../../bugs/bug-publisher-installed-a-trial-for-others.md) |

A second reader found the last changes to the tests of a camp's copies, the narrow path, a relay's testimony and served ranges as strict as before.
It [tightened four later changes](mixed-seeds.md#four-failures-that-were-the-suites-own) to the fault suite.

**Cost.** `src/` grew from 112,424 lines to 113,830.
