# The upgrade left a database without its log

- **Found by:** a model testing enrolment and upgrades.
- **How it showed:** 38c7834 was killed between moving a database to `_aside` and moving its log. The upgrade gave the
  log a home of its own.
- **Cause:** The note of that move was deleted unread.
- **Fix:** The upgrade finishes the move.
- **Test:** `test_parted_logs.py`.
- **Cost:** None known.
