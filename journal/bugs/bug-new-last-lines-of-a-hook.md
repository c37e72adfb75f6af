# A command's last lines were dropped in silence

- **Found by** a model testing the fix for slow readers of the log.
- **How it showed.** A command printed 7.6 MB and then its error, which never reached the log.
- **Cause.** A full backlog refused the newest lines.
- **Fix.** The log drops the older half of its backlog instead, and says how many lines are missing. An event that is refused now counts as not written, for the exit code.
- **Test.** The last in `tests/system/test_hook_output.py`.
- **Cost.** None.
