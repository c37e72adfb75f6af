"""What the service's unit does at each start. tests/install runs it under systemd itself."""

import re
import shlex

from installation import PACKAGING, System

UNIT = (PACKAGING / "kestrel.service").read_text()
[LINE] = re.findall(r"^ExecStartPre=\+(.*)", UNIT, re.MULTILINE)
PREPARE = shlex.join(shlex.split(LINE.replace("$$", "$").replace("%%", "%")))


def test_a_start_keeps_the_home_folder_closed_and_takes_over_a_restored_one(tmp_path):
    assert not re.search(r"^StateDirectory=", UNIT, re.MULTILINE)  # systemd would set the mode and the group
    show = "cd /var/lib/kestrel; stat -c '%U %G %a' . own chosen"
    with System(tmp_path / "system") as system:
        system.install()
        system.run("cd /var/lib/kestrel; mkdir -m 755 own chosen; chgrp users chosen; chown root:root .; chmod 750 .")
        assert (
            system.run(f"{PREPARE}; {show}").stdout == "kestrel kestrel 750\nkestrel kestrel 755\nkestrel users 755\n"
        )
        system.run("chgrp daemon /var/lib/kestrel")
        assert system.run(f"{PREPARE}; {show}").stdout == "kestrel daemon 750\nkestrel kestrel 755\nkestrel users 755\n"


def test_it_gives_the_folder_to_the_user_that_a_drop_in_names(tmp_path):
    with System(tmp_path / "system") as system:
        system.install()
        shown = system.run(f"USER=daemon {PREPARE}; stat -c '%U %G' /var/lib/kestrel")
        assert shown.stdout == "daemon daemon\n"


def test_a_start_may_outlast_the_wait_for_many_hung_seeds():
    [minutes] = re.findall(r"^TimeoutStartSec=(\d+)min", UNIT, re.MULTILINE)
    assert int(minutes) * 60 > 100 * 15
