# `key replace --keep` during a trial left the version for the rest untrusted

**Found by** a model testing keys.

**How it showed.** On a blank spare, only the trial was kept. A new laptop got nothing.

**Cause.** A peer answered a request for a bundle's head with the newest alone.

**Fix.** It sends all that stand. The command waits for each that a card lists, and asks about each.

**Test.** `test_keep_on_a_blank_spare_keeps_the_trial_and_the_version_for_the_rest`.

**Cost.** Up to eight replies in place of one. The peer that is asked must have been upgraded.
