# A metered link carried a colleague's version

- **Found by:** a model testing uplinks and metering.
- **How it showed:** 12.7 MB went to another site.
- **Cause:** What was published here was kept by name.
- **Fix:** It is kept by version.
- **Test:** `test_a_colleagues_version_of_a_bundle_that_was_published_here_is_not_passed_on`.
- **Cost:** None.
