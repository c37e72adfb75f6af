# The new key carried out a thief's withdrawal

**Found by** a model testing the operator's tools. A laptop that had been off deleted its valid copy when the operator published again after `key replace
--drop`.

**Cause.** The first version of the new key upheld the floor of every head, even that of the dropped withdrawal.

**Fix.** A withdrawal also names the floor before it, and only that is upheld if it is dropped. If the thief has published after withdrawing, nothing tells
that floor from an honest one, and it is still upheld.

**Test.** `test_unaware_publishers.py`. One case in `test_missed_withdrawals.py` asserted the old behaviour.

**Why the rest stays.** An office that withdraws, and is then stolen and made to publish, leaves just the heads that a thief leaves who does both. The new key must treat
the two alike. To uphold the floor costs a download, and to drop it brings withdrawn files back.
