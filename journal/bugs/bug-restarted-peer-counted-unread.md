# A restarted peer counted before it had read its files

- **Found by:** a model reading the guarantees, which called it a limit.
- **How it showed:** A peer that was restarted within a day got a go while its check was still under way, even over decay.
- **Cause:** A shortcut taken for speed. The bookmark handed the last verdict on to the next start.
- **Fix:** The shortcut has gone, with its notice and its part of the bookmark.
- **Test:** `test_short_runs.py`.
- **Cost:** A restarted machine prevents a go for as long as one reading takes, and until it is back if it goes off meanwhile.
