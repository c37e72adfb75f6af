# The state `modified` outlasts its cause

Found by a model testing client programs.

`Progress::take` clears it only when the copy is complete, so it hides that the repair has no source.

Open: no fix was tried, for lack of time. `tests/system/test_open_views.py` shows it.
