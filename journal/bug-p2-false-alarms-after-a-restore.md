# Three false alarms after a publisher is restored (open)

**Found by** earlier tests, which are expected to fail.

**How it shows.** A publisher that is restored from over 32 versions back, or over 12 unchanged publications back, calls its last one ignored. One that goes on from an older
backup passes for one of several. The first two prevent a go until it publishes again. The third makes `--exit-when-complete` need a first contact. None gives a wrong go.

**Cause.** A head names only so many ancestors, and a restored machine does not know its own later versions.

**Why it is open.** We changed no code. Past those bounds, the machine's records and the newest head are just what they would be if the fleet had really ignored that
publication. Staying silent would turn a false alarm into a wrong go. A fix needs a signed history of unbounded length that peers can fetch. For the third, a head could carry a
mark of the signing machine, but a copy of that machine would then pass for the only publisher.

**Tests.** Both in `test_open_go.py`, and `test_the_only_publisher_confirms_after_a_restore`.
