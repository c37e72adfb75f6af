# A protest for a version that its own line had replaced

**Found by** a model's recorded check of a fleet, and traced by another. **Open.** No fix has been tried.

**How it shows.** Two publishers sign apart and end with the same files, so there is a go. A laptop then returns with an earlier version of the losing line, and
`publication_ignored` prevents the go. Publish again.

**Cause.** The next head names the losing line's last version, but not its ancestors. Machines that saw that line can vouch for them, unless they protest too.
They do if the laptop returns while they still have its version open, since `Catalogue::hear` then takes the head for their own loss. That was so in the recorded
check, seven seconds after the version had been replaced. The test has them off instead, which needs no timing.

**Test.** `test_unaware_publishers.py::test_an_earlier_version_of_a_line_that_ended_with_the_same_files_was_not_ignored` is expected to fail.
