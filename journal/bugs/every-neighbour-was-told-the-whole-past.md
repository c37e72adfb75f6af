# Every new neighbour and contact was told of every bundle

**Found by** a model testing the limits. With 40 bundles, 44 of 100 laptops lacked an urgent 100 kB after 15 minutes. Telling the newest first cured that crowd, but not the cost.

**Cause.** A connection began with nothing told, and nothing said what the other end knew.

**Fix.** [Digests, and an agenda for each neighbour](../design/swarm/news-costs-what-changed.md).

**Tests.** `ALongHistory.*`, `Agenda.*` and `NewsForContacts.LeavesOutWhatTheContactsDigestShows`.

**Cost.** A new note in wire 5. Where heads differ among many, they are told about a round trip later.
