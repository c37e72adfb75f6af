# Nightly pushes made the office object

**Found by** a model testing pushes. After eight pushes of unchanged files, the next build got a false NO-GO.

**Cause.** Each new state folder began a series of repeats, and a version keeps eight.

**Fix.** A push with no peer of the machine's own, and no earlier publication, starts no series. It has had a first contact's word that the version stands.

**Test.** `test_fleets_history.py`.
