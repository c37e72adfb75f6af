# The JSON said `withdrawn` before the fleet had answered

**Found by** a model testing the clients.

**How it showed.** The first request said so while a running laptop still had the file.

**Cause.** The flag was worked out whether or not the count had ended.

**Fix.** It is set with the verdict, and only if there is no other doubt.

**Test.** `tests/system/test_old_cards.py`, seen to fail on b96d476.

**Cost.** None.
