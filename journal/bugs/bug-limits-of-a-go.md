# Which limits of a go no program can remove

A limit is real if two fleets give a watcher the same facts, and one of them is owed a go. We went through the list in that way.
Two entries failed the test: a restarted peer that counted for its last check, and [namesakes that a count had seen together](bug-new-namesake-stands-in.md).

| Limit | The fleet that is owed a go | The one that looks the same |
|---|---|---|
| A machine that is off counts for its last status | A laptop finished, and was switched off | Its disk was then wiped |
| Without a roster, a machine that is set up anew under another name counts twice | One laptop finished and went off, and another took its address and finished | It was one laptop, wiped in between |
| Namesakes that are never counted together pass for one machine | An unfinished laptop was wiped, and finished under its name | The first is another laptop, and is off |
| A laptop that goes off with all who knew of it is missing | There is no such laptop | There is one, and no running machine has its card |
| A restored laptop is credited with what it had | A late keeper brings a card from before it finished | It was restored, and has met no machine that knew it |
| Copies of one key pass for one laptop | A laptop was restarted | Its folder was copied to another, and they ran in turn |
| A cut-off camp with the only publisher or all first contacts gets a go | The rest are switched off | They are cut off, and one has published for the first time |

A hardware address could narrow the second. We did not try that: cloned virtual machines share one, so their honest copies would stop counting, and a roster avoids the question.
