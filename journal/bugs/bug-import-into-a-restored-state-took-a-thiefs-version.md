# An import into a restored state folder installed a thief's version

**Found by** a model that read the code, and then tried.

**How it showed.** A laptop's state folder was restored from before `key replace`. It then imported a stick of the old key, and showed those files.

**Cause.** The replacement is also kept outside the state folder, but only `run` looked there.

**Fix.** `import` merges that copy too, and the service's. It saves the records if the state folder lacks any of them.

**Test.** `test_lasting_replacements.py::test_nor_does_an_import_into_that_folder`. No test covers the service's copy.

**Suspected with it, and no bug.** A peer that starts with both of its trust files damaged, empty or deleted keeps a thief's version hidden, by the same copy.
That has a test now. After a restore of the whole home folder nothing on the machine tells of the replacement, so no program could know.
