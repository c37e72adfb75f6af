# Three faults of the network are not named

Found by a model testing field conditions.

A laptop that loses its own network in a download, or whose path drops large packets, blames the sources. Packets that its own
receive buffer drops are in no metric, and pass for loss on the link.

Open: no fix was tried, for lack of time. `tests/system/test_open_views.py` shows it.
