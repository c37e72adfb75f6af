# What was closed while nothing looked came back open

**Found by** a model testing the store. The second row came from reading for more of the kind.

**Cause.** Wishes were noted only by the survey of an installed target, and just before a switch. At other times they lived in the tree alone.

| How it showed | Fix |
|---|---|
| A file was closed while an update was being fetched, and then saved over or removed. The update installed it open | The sentry notes wishes after each survey that finds a change |
| The same while the installed version was stuck, as on a full disk. The staging of a repair has no survey of that tree either | The keeper notes them meanwhile, as often as a survey would come |
| A file was closed while the peer was stopped, and the next start had another `--out`. The copy there was open | The former tree is read once before the copy is made |

**Tests.** `tests/system/test_closed_in_update.py`, and `test_what_was_closed_while_the_peer_was_stopped_is_closed_in_a_new_output_folder` in
`test_moved_out.py`. Each failed before. The staging of a repair has no test of its own.

**Cost.** A stuck version has its tree walked every 2 s, or less often if it has over 10,000 entries. A change that is undone between two looks is still not seen.

**Later,** a model testing this fix found two more. Both tests are in `test_closed_in_update.py`, and failed before.

| How it showed | Fix |
|---|---|
| What was closed while the copy was being read again was not recorded | The keeper notes wishes then too |
| Where a walk took longer than the pause, walks followed each other and a repair never ended. This came with the fix | The pause starts when the walk ends, and is at least as long |
