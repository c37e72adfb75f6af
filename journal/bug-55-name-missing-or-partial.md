# Bug 55: OUT/NAME is missing or partial during an update

**Found by** a model testing the known issues. **Still open.**

**How it shows.** On exFAT the name is missing for a moment. A folder in an overlay's lower layer is emptied file by file, and stays a part of a version
if the peer is killed meanwhile.

**Cause.** exFAT has neither an exchange nor links, and a rename cannot replace a folder that has files. An overlay without `redirect_dir` cannot rename a
lower folder at all.

**Why it is not fixed.** No call changes such a name in one step. The only cure would be to refuse every update there, which is worse. Nothing was built.

**Tests.** Two expected failures in `tests/system/test_open_switch.py`.
