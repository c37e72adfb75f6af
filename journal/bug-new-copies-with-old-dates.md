# The limit of ten copies goes by dates

**Open. No fix has been tried.**

**Found by** a model that followed the leads of those testing the store and users' programs.

**How it shows.** Another user's file changed 14 times, with dates before its tree's, and `_aside` got 14 copies.

**Likely cause**, from reading. `Aside::needs_copies` counts only copies that are dated after the tree's stamp.

**Test.** `test_a_changing_file_with_an_old_date_gets_only_ten_copies`, which is expected to fail.
