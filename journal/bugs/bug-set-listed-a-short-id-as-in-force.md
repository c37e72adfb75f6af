# `set` listed a setting for the start of an id, which reached nobody

**Found by** a model testing `kestrel set`.

**Cause.** Digits that fit no known machine are signed as a name, and the listing showed every name alike.

**Fix.** The listing says that it reaches nobody, as it does for a site's former label, and leaves it out once the whole id has that setting.

**Test.** `test_true_reports.py`. No cost was seen.

**Not chosen.** To refuse such digits would refuse machines that are named by asset numbers, and are yet to come. To match them on the machine would let those names hit others by chance.
