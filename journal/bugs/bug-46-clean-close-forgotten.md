# Bug 46: a connection that closed cleanly was forgotten

**Found by** a model testing delivery.

**How it showed.** A clean stop erased the saved contacts. A camp waited 516 s for a headquarters that had restarted. A peer whose
request numbers ran out hung up on its only holder for good.

**Cause.** A neighbour counted as missing only if it had fallen silent or was kept. And the contacts were saved after the goodbyes.

**Fix.** That condition is deleted, and the contacts are saved first.

**Tests.** `tests/membership/goodbye_test.cpp` and `tests/system/test_saved_contacts.py`. All three fail on the old code.

**Cost.** Laptops that were switched off cleanly are dialled now and then, as those that lost power always were.
