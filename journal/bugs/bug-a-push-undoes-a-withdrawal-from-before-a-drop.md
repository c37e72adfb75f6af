# A push undoes a withdrawal from before a dropped version

**Found by** a model testing pushes after `key replace`. **Open.** No fix has been tried.

**How it shows.** The office withdraws or rolls back a build, a thief publishes, and `key replace --drop` follows. A new build server then pushes that build again, and gives 0.

**Cause.** A push learns from the newest heads which files were taken back. The only head left is the thief's, and nobody is sent that. The replacement records
the bundle's numbers and floor, but no contents.

**Test.** `test_misled_pushes.py::test_nor_one_that_was_withdrawn_before_a_dropped_version` is expected to fail.
