# Three faults of the network are not named

Found by a model testing field conditions.

A laptop that loses its own network in a download, or whose path drops large packets, blames the sources. Packets that its own
receive buffer drops are in no metric, and pass for loss on the link.

**Causes and fixes.**

- A connection outlasts its path by 80 s, and counted as a neighbour that lacks the data. Now a peer whose neighbours have all left their pings
  unanswered for 5 s is in the phase `no peer in reach`, and the log adds the system's refusal to send, if there is one. A refusal alone proves
  nothing, since an unreachable IPv6 address gives one too.
- Only the sender can find that a path is narrow, and it told only its own log. Its pings now carry the finding.
  At first even the sender found nothing: its question left in one batch with the filler, and was dropped with it.
- The kernel's count of the socket's drops is now `receive_buffer_drops_total`. They still count in `loss_ratio` too.

**Tests.** The last three in `tests/system/test_causes.py`.

**Cost.** One byte in a ping, and one system call for each status. An idle neighbour is pinged only after 20 s, so beside one of those the
log can still ask for a source first.
