# A stick that has a folder named `Head` cannot be imported

**Found by** a model testing the operator's tools.

**How it showed.** `import STICK` called a sound export damaged.

**Cause.** Anything named like a label made import take the stick itself for the export.

**Fix.** It does so only if the folder holds no exports.

**Tests.** The last test of `tests/system/test_stick_names.py` fails without the fix. The script passes, on exFAT.

**Cost.** None.
