# An outage turns an update into a full download

Found by a model checking recorded histories.

Lists of chunks are kept only in memory. After a restart and 20 s without one, `Salvage::poll` answers with no local bytes,
even with no neighbour at all, and nothing asks again.

Open: no fix was tried, for lack of time. `tests/system/test_open_views.py` shows it.
