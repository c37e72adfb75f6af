# Bugs 35 and 27: `--exclude` missed files that it named, and dropped others

**Found by** a model testing publishing, and one checking what the code assumes of libraries.

**How it showed.** `'**/private/**/*.csv'` let `camp/private/patients.csv` go to the fleet. `'**/test_*.py'` dropped
`app/test_kits/malaria.py`. `'secret-?.txt'` missed `secret-ä.txt`.

**Cause.** `**` was imitated with fnmatch(3). Any `**` turned off `FNM_PATHNAME` for the whole pattern, so each `*` crossed
folders. A `**/` could match no folder only if all those before it did too. And in the C locale `?` matches one byte.

**Fix.** `bundle::Glob` matches characters against steps, in time that is the product of the two lengths.

**Tests.** `tests/system/test_exclusions.py`, which also compares 150 generated patterns with git's. Seven of its nine cases
fail on 087e4df.

**Cost.** None seen. A pattern that relied on `*` crossing folders now leaves out less, as the manual always said.

**Not taken.** fnmatch for each part of the path, under `C.UTF-8`: the static program may run where that locale is missing. Git
reads a `**` inside a name, as in `private/**.csv`, as `*`. Kestrel's manual has it cross folders, and following git would
have leaked files that are left out today.
