# Local users could read the trust records

**Found by** a model testing lock-outs. The files hold the fleet's settings, with its sites' labels and its machines' names.

**Cause.** They were made before they held settings, with the usual mode.

**Fix.** They are private, like the ledgers, and a start closes those of earlier releases.

**A wrong guess.** A public copy of the rules was written first, for other users' `status`. That command already needs the owner's rights.

**Cost.** `key list` needs those rights too.

**Test.** `tests/system/test_closed_settings.py`.
