# `import` passed over an export

**Found by** a model testing the operator's tools. A withdrawal that was a symbolic link was skipped unnamed, so the withdrawn version was
installed. A stick's folder named `maps.kestrel` was called cut short.

**Cause.** Only real folders were taken, and a folder's name alone made it an export.

**Fix.** Links are followed, and one that leads nowhere is a failure. A folder that holds exports and has no label is not one itself.

**Tests.** The last two in `tests/system/test_import_guards.py`.
