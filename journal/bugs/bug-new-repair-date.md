# A repaired file was dated before the edit

**Found by** a model testing programs that use installed files. `cp -u` then kept the edited bytes.

**Cause.** A version's stamp is chosen when its staging begins, from the clock and the stamp before. Nothing compared it with the file
that is really replaced.

**Fix.** The last survey before a switch compares each staged file with the installed one of its name, and dates it later if it must.
That covers repairs, updates over an edit, and [fall-backs](bug-new-fallback-dates.md). Each file is dated so only once, unless the switch
has had to wait, or a file that is written without pause could hold the switch up for ever. Such a file can still end up the newer one.

**Test.** `tests/system/test_dates.py`.

**Cost.** One more `stat` of each file in that survey. A small file that gets a new date is read back once more. An edit that is dated
in the future passes that date on.
