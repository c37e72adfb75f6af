# A setting by name lost to one by id, and its signer was not told

- **Found by** a model fixing the order of settings.
- **How it showed.** Two publishers set one laptop's `only`, by its name and by its id, unaware of each other. The loser had no warning, and got a go.
- **Cause.** A loss was sought only under the very same subject.
- **Fix.** It is sought under each name of the machines that the command or the peer knows. An entry says which settings under other names its signer had seen.
- **Test.** `tests/system/test_reach_of_settings.py`.
- **Cost.** A signer that has never met the machine cannot say so, and the other is then told of a loss, though it may have been meant.
