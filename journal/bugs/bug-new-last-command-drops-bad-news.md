# One `fleet` command dropped what another had heard

- **Found by** a model that saw two commands race for their file, and by reading.
- **How it showed.** A command heard that a laptop was not ready. Another, which had begun earlier, ended later. The next one gave a go.
- **Cause.** Each wrote its whole list over the file that they share.
- **Fix.** They take turns, and each keeps the saved cards that none of its own outdates.
- **Test.** `test_a_command_that_ends_later_keeps_what_another_has_heard` in `tests/system/test_old_cards.py`.
- **Cost.** Each save reads the file first.
