"""The installer's stick upgrades every machine of its fleet, and no other."""

from operating import run_on
from test_installer import system

__all__ = ["system"]


def test_the_fleet_file_from_after_a_revocation_upgrades_a_member(system, fleet, make_fleet):
    earlier = fleet.file.read_text()
    system.install(fleet.file)
    run_on(fleet.machine().start(), "revoke", "ab" * 32)
    fleet.file.write_text(fleet.file.read_text(), encoding="utf-8-sig", newline="\r\n")
    system.install(fleet.file)
    assert system.run("cat /etc/kestrel/fleet.toml").stdout == earlier
    assert "another fleet file" in system.install(make_fleet().file, check=False).stderr


def test_a_damaged_fleet_file_changes_nothing_so_a_sound_one_still_serves(system, fleet, tmp_path):
    whole = fleet.file.read_text()
    (tmp_path / "cut.toml").write_text(whole[: whole.index("secret") + 40])
    assert "cannot be used" in system.install(tmp_path / "cut.toml", check=False).stderr
    system.run("test ! -e /etc/kestrel/fleet.toml; test ! -e /usr/local/bin/kestrel")
    system.install(fleet.file)
    assert system.run("cat /etc/kestrel/fleet.toml").stdout == whole
