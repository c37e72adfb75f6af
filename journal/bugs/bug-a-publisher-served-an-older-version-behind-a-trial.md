# A publisher served an older version behind a trial

**Found by** a model testing served files.

**How it showed.** A publisher with `serve-files` published a version for all, and at once a trial for others. It went on serving the version before both, and then gave 503 until it was restarted.

**Cause.** The server knew only the peer's newest version and those that the peer had called complete. The one between was never either.

**Fix.** While the served copy is not the newest version, the server takes the newest one on disk that it may serve, by the same rule as at its start.

**Test.** `test_and_serves_a_version_that_the_trial_followed_at_once` in `test_served_versions.py`. **Cost.** Meanwhile a reader's request lists the state folder's versions, at most once for each of the peer's reports.
