# `--exclude` left too little out, or too much

**Found by** a model comparing the program with earlier releases.

**How it showed.** `publish app --exclude 'app/*.[ch]'` sent the sources if the folder had a file named `app`. `publish /srv --exclude /srv/cache` dropped both `srv/cache` and `cache`.

**Cause.** Any entry with a pattern's first name kept it from being read as a path into the bundle, and a leading slash never did. A pattern with a set had no search for near misses.

**Fix.** Only a folder that is spelt like the whole leading part does that. A set is now searched for too, with its letter case.

**Test.** `test_pattern_paths.py`.
