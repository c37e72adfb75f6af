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
