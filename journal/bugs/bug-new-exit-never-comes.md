# `--exit-when-complete` waited for ever

**How it showed.** A script never ended if a user's file was left of a withdrawn bundle, or if the fleet had published nothing.

**Cause.** The finish line waited until every bundle was complete. Such a withdrawal never is, and with no bundle there was nothing to complete.

**Fix.** A withdrawal that is blocked gives 1, since only a user can end that. So do 10 minutes beside neighbours that offer nothing.

**Not taken.** Giving 1 as soon as a first contact says that the fleet is blank. Laptops are often started before their publisher has read its files.

**Test.** Two cases of `exit_code_test.cpp`, which were expected failures, and one of `test_withdrawn.py`.
