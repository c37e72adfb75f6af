# One export that was cut short made every later import from that stick fail

**Found by** a model testing the network and sticks. Version 1's export was interrupted, and version 2's was whole. `import` installed version 2, exited with 1,
and said "export it again", which did not help.

**Cause.** Only its label tells which version an export is, and the label is written last.

**Fix.** A damaged export counts as outdated if its folder has the name of an earlier version than a labelled one on the stick. The name is not signed,
but it decides only the exit code, and the later version must still install. Nothing is deleted.

**Test.** `test_an_export_that_was_cut_short_fails_an_import_unless_a_later_one_replaces_it` in `tests/system/test_stick_names.py`. Its first case failed before.

**Not changed.** The same tester gave the whole stick to `--seed-from`, and nothing was reused. That option takes one export's own folder, which the manual now spells out.
