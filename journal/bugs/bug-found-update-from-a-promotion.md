# A laptop that had v2 refused the update from v2

**Found by** a model testing the operator's tools.

**How it showed.** The laptop had got v2 by stick, as a trial. After the promotion, it could not import the update to v3.

**Cause.** The base is named by its id, and a promotion has another than its trial.

**Fix.** Two versions of one signed ancestry share a number only if one promotes the other. `import` then reads the base from the installed copy. Every byte is still checked.

**Test.** `test_a_machine_that_has_the_trial_takes_an_update_from_its_promotion`.

**Cost.** None.
