# After `key replace`, `rollback` called the publisher's own version a thief's

**Found by** a model testing keys.

**How it showed.** Two versions, a replacement and a rollback, all on one machine, ended in a refusal.

**Cause.** The command read only ledgers, and the peer had removed the earlier one.

**Fix.** It also reads the note of the way back, which now says whether that version was published here.

**Test.** `test_the_publishers_own_previous_version_can_still_be_gone_back_to`.

**Cost.** 32 bytes in the trust records for each bundle.
