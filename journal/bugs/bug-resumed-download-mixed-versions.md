# A resumed download was half of each version

- **Found by:** a model testing pushes, and a review of the limits.
- **How it showed:** `curl -C -` across an update gave 0, and a file that nobody had signed.
- **Cause:** A range with no `If-Range` was served from whichever version was current.
- **Fix:** The server remembers what each reader's download began with, and refuses the rest of other content with 412. See [the decision](../design/fleet/resumed-downloads.md).
- **Test:** `test_a_download_is_not_resumed_with_another_versions_bytes`, and the two tests after it.
- **Cost:** After a restart of the peer or a change of address, a bare resume of any version but the first must start again.

**Expected to fail:** `test_served_ranges.py`, for closed ranges, and for an old copy that is resumed after a restart.
