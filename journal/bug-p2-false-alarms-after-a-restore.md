# Two false alarms after a publisher is restored (open)

**Found by** earlier tests, which are expected to fail.

**How it shows.** A publisher that is restored from over 32 versions back, or over 12 unchanged publications back, calls its last one ignored. That prevents a go until it publishes again. It never gives a wrong go.

**Cause.** A head names only so many ancestors, and a restored machine does not know its own later versions.

**Why it is open.** Take two publishers that are restored to v1 while the fleet has v40. One has the backup of the fleet's own v2. The other signs a v2 that the fleet never sees. Each has one record of a v2
and the same head of v40, which names neither. No peer has anything older. The second must object, so no rule on these facts lets the first stay silent. We tried no code, but weighed these:

| Idea | Why not |
|---|---|
| Go by the salt, which shows that this machine signed v40 | It does so for both |
| Stay silent if the record is older than the copying of the state folder | The second publisher gets a wrong go if its folder is moved before it hears |
| Name more ancestors | A head must fit one datagram, so that only moves the bound |

A fix needs a signed history of unbounded length that peers keep and fetch.

**Tests.** Both in `test_open_go.py`.
