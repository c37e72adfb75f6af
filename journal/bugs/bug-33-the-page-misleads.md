# Bug 33, in part: the page says something misleading

**Found by** a model using the page in Chromium.

| How it showed | Fix |
|---|---|
| A GO for one bundle looked like a GO for all | The banner names `bundle`, `version` and `forget` |
| `?expect=13&expect=12` showed 13 and asked for 12 | The page keeps only the first |
| Each refresh dropped the keyboard's focus | It returns to the same button |
| Long names were cut at their ends | They wrap |
| "100%" and "done" while an expected laptop was unheard of | Both count the expected number |
| A GO did not mention a silent laptop without a copy | The sentence does |
| A late starter was a `slow_link`, and a slow site was none once others had finished | The median includes the rates at which the watcher saw others finish |
| A publisher whose files were edited was `checking` for good | It is `modified` |
| `modified` lasted through the repair | It ends while packets arrive |
| The installed version left the tables after a restart in mid-update | The card takes it from the store, and not from memory |
| The words shown found nothing, `?site=` minded letter case, and the table of versions counted a failed hook as verified | Each is mended |
| The JSON was not ASCII (bug 59) | It is escaped |

**Tests.** `tests/system/test_page.py` and `tests/console/assessment_test.cpp`. It cost nothing.

**Still open.** The search ignores letter case only for ASCII. See `test_open_go.py`.
