# A new `site` or `only` halted or ended a peer

**Found by** a model testing `kestrel set`, and by one checking recorded histories. It waited for a hook without limit, hung on a share, or exited for an unplugged seed.

**Cause.** The peer starts again inside its process. It paused until then, waited for its command, and left out the guards of a first start.

**Fix.** The command's runner outlives the start. The peer starts again only once its folders answer and no step of its store is held up, and carries on as it was meanwhile.
It checks its seeds again, and tries for two minutes to take its port and folder.

**Test.** `test_new_placement.py`. Beside a hung share the setting stays `pending`, which has an expected failure there.

**Expected to fail:** `test_true_reports.py`. The peer lets go of its state folder while it starts again, so a command then says that no peer runs.
