# `withdraw` left the files' names in the state folder

**Found by** a model reading the project's records.

**How it showed.** With the peer stopped, the old indexes stayed.

**Cause.** Only a peer removed a version's records.

**Fix.** If no peer runs, the command removes those of each version that was served from the published folder. The index of a copy in an output folder stays until the peer has removed that copy, since it tells signed files from somebody's work.

**Test.** `test_withdrawn_names.py`.

**Cost.** None.
