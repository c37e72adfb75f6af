# Progress that a version borrows from its twin can fall back to nothing

**Found by** the fault suite, on mixed seed 41148. **It is still open.**

**How it showed.** A laptop published a trial, and the office published the same files for all under the same number. The laptop reported all bytes of the
office's version as saved. Its records showed none, and after a power cut its first progress event said 0.

**Cause.** `Progress::saved_of` counts the bytes of any open version with the same number and root, so that a promotion does not lower its trial's progress.
Nothing records that. `status` has the same rule, but only for a twin that is installed or being fetched.

**What failed.** With the rule of `status` moved into `read_report`, and applied to every twin, the first finding went and the fall after the restart stayed.
`Lineage::place_of` would also have taken the borrowed bytes for a whole staged tree. That change was dropped.

**A look-alike.** Seed 5100 once gave the same finding for a twin that was installed. By the code, `status` counts that one. The suite reads the report
before that rule is applied.

**Test.** `MixedSeeds.DoNotYetKeepTheProgressThatAVersionBorrowsFromItsTwin` expects the failure.
