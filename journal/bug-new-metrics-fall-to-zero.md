# The metrics count nothing after a restart

Found by a model testing client programs.

`Progress::status` gives 0 until the store's first save, which never comes on a full disk.

Open: no fix was tried, for lack of time. `tests/system/test_open_views.py` shows it.
