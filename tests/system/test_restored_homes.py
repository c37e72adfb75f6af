"""A laptop whose every folder is restored from a backup."""

import shutil

from harness import wait_until
from mounted import run
from operating import enrol, publish
from test_lasting_replacements import replace, stays_hidden


def test_it_does_not_show_a_thiefs_version_again(fleet, tmp_path, monkeypatch):
    office, laptop, thief = (enrol(fleet, name) for name in ("office", "laptop", "thief"))
    monkeypatch.setenv("XDG_STATE_HOME", str(laptop.folder / "traces"))
    publish(thief, 1)
    laptop.start(peers=[thief.start()]).wait_for("complete")
    thief.kill()
    laptop.stop()
    run("cp", "-a", laptop.folder, tmp_path / "backup")
    replace(fleet, office.start())
    laptop.start(peers=[office]).wait_for("trust", replaced=1)
    wait_until(lambda: not (laptop.out / "maps").exists())
    laptop.stop()
    office.stop()
    shutil.rmtree(laptop.folder)
    run("cp", "-a", tmp_path / "backup", laptop.folder)
    assert stays_hidden(laptop)
