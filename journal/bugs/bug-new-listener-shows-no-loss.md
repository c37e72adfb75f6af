# The view had no loss for a listener

- **Found by** models testing casts.
- **Cause.** The figure came only from packets that were sent to that machine alone.
- **Fix.** A machine that follows a cast gives what it loses of that.
- **Test.** `tests/system/test_cast_loss.py`.
- **Cost.** None.
