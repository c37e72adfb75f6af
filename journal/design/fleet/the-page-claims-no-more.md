# The page says nothing good of a row that it is not true of

**The problem.** A model that used the page in a browser saw GO over the one row of a waiting laptop, WITHDRAWN for one site with no word
of the site, and a green "done" for a site under a NO-GO for a machine that it lacked. "1 paused" listed two machines, one site was two rows,
and a copied `mar-1` became a date. Each part of the page had worked out its own answer, more simply than the verdict does.

**The rule.** The peer decides, and the page draws. The verdict's box names what it covers.

| What | Now |
|---|---|
| GO and WITHDRAWN | UNCONFIRMED while any row of the goal is not ready, listed or not. NO MATCH if a search finds nothing |
| A site's green | Only if the expected number has been heard, no row there is unready, and each reason for a no-go has its row elsewhere |
| Tags | They count rows, and filter by the exact state. They had counted names, and searched for a word, so "verified" found a laptop called `unverified` |
| Sites | Grouped by the key that the filter uses |
| Copied rows | The peer names the texts that its CSV would protect. "1 / 2", which is a date too, became "1 of 2" |

**Options that lost.** Judging only the listed rows would turn a search for one ready laptop into a GO. Withholding the GO only while an
unready row is *listed* was our first plan, but then typing a name would turn amber into green. Making a waiting machine prevent every head count would
let anyone with an old `fleet.toml` stop a script, so the JSON and the exit code stay as they were.

**Tests.** `tests/system/test_page_claims.py`, in Chromium. Ten of its eleven cases fail on 5a6e004d. The other shows that a site can still be green.

**A wrong guess.** A test that pauses the page's peer failed once, and 6 of 48 times in a loop. We suspected a hang. The peer had exited with 0:
the tests ran in the background, and their shell had ended just then. The kernel sends SIGHUP to an orphaned process group that has a stopped member.

**The roster.** The page sends the file with each question, and the peer keeps nothing. So it is read by the parser of `kestrel fleet`, no visitor can change
what another sees, and the page stays read-only. That costs the file's size every 2 s. A roster stored on the peer would have needed a password.
