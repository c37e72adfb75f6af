# Bug 55: OUT/NAME is missing or partial during an update

**Found by** a model testing the known issues. **Narrowed, and still open.**

**How it shows.** On exFAT the name is missing for a moment. A folder in an overlay's lower layer is emptied file by file, and stays a part of a version
until the next start if the peer is killed meanwhile.

**Cause.** exFAT has neither an exchange nor links, and a rename cannot replace a folder that has files. An overlay without `redirect_dir` cannot rename a
lower folder at all.

**What was fixed.** Each of those renames made the overlay copy the file, so the folder was partial for as long as a copy of the bundle takes. If the upper
layer had no room, the peer took files out, failed, and put them back. Now each file first gets a second name for a moment, which makes the overlay copy it
while the folder is whole. Only the renames are left. The test is in `tests/system/test_lower_layer.py`. It costs two more calls for each file, once.

**Why the rest cannot be fixed.** Take two versions that differ in three names. The listing of `OUT/NAME` must go from one to the other in one call. A call
changes at most two names of a folder, so that call must change what the name `OUT/NAME` leads to, or a name above it. These are all the ways:

| Way | On exFAT | For a lower folder |
|---|---|---|
| Exchange two names | There is no such call | Refused, as any rename of it is |
| Rename the new folder over it | Only if the old one is empty | The same |
| Make the name a symbolic link, and replace that | There are no links | The folder must first be emptied and removed |
| Do one of these to `OUT` | The same limits | It is a lower folder too |
| Mount the new tree over it | The peer may not mount, and a restart would undo it | The same |

To put the new files in one by one would keep every name, but show a mix of two versions, which a program cannot tell from a whole one. To refuse the
update would keep this promise and never deliver. A bundle of one file on exFAT could be renamed over, but that deletes the old file with whatever a program
writes to it, and there is no link to keep it by.

**Tests.** Two expected failures in `tests/system/test_open_switch.py`.
