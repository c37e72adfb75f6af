# A laptop that was started five times got NO-GO on the publisher's machine

**Found by** a model testing the go with random histories. A colleague came back with a card that was five starts old.

**Cause.** `kestrel fleet` reads the peer's kept cards like a saved roster. There, a second card of a peer means that the order is in doubt. Among kept cards it is only another run.

**Fix.** A second card is weighed like any saved card, if both are of one folder and have dates. Counts, dates and ages must then all agree, so a saved doubt stays.

**Test.** `TwoRunsInAKeepersFileAreWeighedLikeAnyOthers`, which failed before. It cost nothing.
