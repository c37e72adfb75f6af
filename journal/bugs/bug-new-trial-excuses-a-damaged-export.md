# A trial for others excused a damaged export

- **Found by** a model testing sticks.
- **How it showed.** The stick's version for all had lost its label. `import` installed an older one, and exited with 0.
- **Cause.** Any later export was taken to replace one that could not be opened.
- **Fix.** Only one that is trusted and meant for this machine does.
- **Test.** `test_a_trial_makes_up_for_a_damaged_export_only_on_its_own_machines`.
- **Cost.** None.
