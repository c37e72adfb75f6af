# The previous version lost its database to an update that did not fit

**Found by** a model testing an earlier fix.

**How it showed.** An update with a changed file of the same size took the database, and then stuck. After a kill, or
with no leases, a rollback fetched the database again.

**Cause.** The download guessed by sizes whether it would fit. A restart did not know a file that had been moved in.

**Fix.** The guess has gone. A database moves only as its tree is pruned, and only if the refused claim then fits. With
no leases it waits for a restart of the machine, as the pruning does. A restart reads a whole staged file that has
another version's date.

**Test.** `PreviousDatabases.*`.

**Cost.** The whole previous version goes at that moment. A restart may read such a file twice more.
