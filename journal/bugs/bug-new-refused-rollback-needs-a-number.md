# A stick-fed laptop that refused a rollback needs `--number` (open)

- **How it shows.** The laptop has a fix that the rollback's publisher missed. Publishing the rollback's files signs nothing, so the laptop goes on refusing. Its message says to give `--number`.
- **Cause.** No word of the refusal reaches the publisher, so the command looks like any other publication of unchanged files.
- **What failed.** We had such a publication always sign a version after a rollback. The laptop then took it. But so did a routine publication, against the promise that unchanged files make no version. That would undo the fix though nobody had chosen to.
- **Test.** `test_publishing_its_files_overrules_that_refusal` is expected to fail. The test after it failed with that attempt.
