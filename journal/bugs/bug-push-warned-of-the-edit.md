# A push warned that the next version's files differ

- **Found by** the project, earlier.
- **How it showed.** Nearly every push said "differs from what was signed".
- **Cause.** Its peer took those files for a damaged copy of the last version.
- **Fix.** A visitor says nothing of a seed, or of what a snapshot covers.
- **Test.** `tests/system/test_push.py`.
- **Cost.** None. The first try missed the event `discarded`, which has the same words.
