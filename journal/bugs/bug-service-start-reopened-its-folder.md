# Each start of the service opened its folder again, and a slow start never ended

- **Found by** a model running the package under systemd 252 in namespaces.
- **How it showed.** After `chmod 750 /var/lib/kestrel` and a restart, a user who was shut out read the bundles. After a `chgrp` of that folder, every access list and chosen group beneath it went too.
  With seven seeds on a hung share, systemd ended every start after 90 s.
- **Cause.** `StateDirectory=` sets the mode at each start, and changes owner and group of the whole tree if the top's differ. The peer waits 15 s for each seed before it reports that it is ready.
- **Fix.** The unit makes the folder itself, and takes it over only if another user owns it. A start may take 30 minutes.
- **Test.** `tests/system/test_service_unit.py`, and a line in `tests/install/service.sh`.
- **Cost.** `systemctl start` can wait longer, and `systemctl clean` no longer knows the folder. Each hung seed still delays a start by 15 s.
