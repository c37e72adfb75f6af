# An import replaced the files under a running hook

**Found by** a model testing the operator's tools. An import needs the peer stopped, and a stop waits for the `--on-complete` command. So an
operator signals again, and imports. The command lived on, and read files of two versions.

**Cause.** Only `run` looked for a command that had outlived its peer.

**Fix.** `import` gives its store the same lock, from the same records.

**Cost.** The import fails, and says why, until the command has ended. What it has copied is kept.

**Test.** `test_an_import_leaves_the_files_to_a_command_that_outlives_its_peer` in `tests/system/test_hooks.py`, which failed before. The finder's script passes.
