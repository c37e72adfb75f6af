# A renamed folder reaches `_aside` linked to installed files

**Open. No fix has been tried.**

**Found by** a model that followed the leads of those testing the store and users' programs.

**How it shows.** A user renamed a folder after the update had linked its files. An edit by root in `_aside` then changed the installed file, which was
repaired 8 s later. No edit was lost in two more updates. Release 087e4df has it too.

**Likely cause**, from reading. `Pruner::set_aside` parts only a database with a log from its other names, and only under its own path.

**Test.** `test_a_renamed_folder_is_parted_from_the_installed_files`, which is expected to fail.
