# Bug 24: the page's stale GO

**Found by** a model testing the fleet's view, and one that used the page in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| A restart of the page's peer brought back a lost copy | The roster was saved every 30 s, or when its length changed | It is saved before any answer that has a new card, and at a stop |
| GO for half a second after `publish` | The view was reused whatever had happened | Each request takes the peer's own status afresh, and a new card ends the reuse |
| GO for 2 s after a pause | A watch stayed settled for its whole lease | A watcher that has not run for 3 s starts a new count |
| GO for as long as the operator clicked | Each request discarded the timeout of the one before | A verdict expires 12 s after it was asked for |

**Tests.** `tests/system/test_fresh_go.py`, two of them in a real browser. All fail on 087e4df.

**Cost.** While cards change, each request writes the roster, about 180 bytes a peer. Each request waits for the peer's loop.
