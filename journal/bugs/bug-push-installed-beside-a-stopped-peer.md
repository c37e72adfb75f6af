# A push installed its bundle in the output folder of a stopped peer

- **Found by** a model fixing `publish --push`.
- **How it showed.** Even with `--dry-run`, `OUT/NAME` changed to the fleet's newest version, and no hook ran.
- **Cause.** A state folder has one output folder, and the visitor is a whole peer.
- **Fix.** A visitor switches no name in an output folder that is not its own. It waits as it would for a database, and the patch and the way back read the staged tree.
- **Test.** `tests/system/test_push.py`.
- **Cost.** The staged copy takes room on that drive until the peer starts and installs it.

The first fix took any output folder in the state folder for the push's own. A model testing it found that, and the rule now goes by the whole path.
