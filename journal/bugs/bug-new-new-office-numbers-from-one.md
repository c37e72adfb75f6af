# After `key replace`, a colleague's old version won

**Found by** a model comparing the program with earlier releases.

**How it showed.** A new office dropped version 4 and published, as version 1. A laptop came back with a colleague's version 2, and new laptops went back to that, with no go.
And an office's own version 1 was not kept if a colleague had signed all later ones.

**Cause.** No peer takes an untrusted head, so the office never learnt its number. Own versions were sought only in bundles with a known head of the old key.

**Fix.** `key replace` notes the highest number that it drops, and the next version passes that. It seeks own versions in every bundle.

**Test.** The last two tests of `test_kept_versions.py`.

**Cost.** One more small file. A blank machine other than the one that replaced the key still needs `--number`.
