"""The stick's installer and the service's set-up, on a private system whose systemctl is a stub."""

import re
import subprocess

import pytest
from harness import kestrel, write_tree
from installation import PACKAGING, System

AS_SERVICE = "setpriv --reuid=kestrel --regid=kestrel --init-groups env HOME=/var/lib/kestrel"


@pytest.fixture
def system(tmp_path):
    with System(tmp_path / "system") as made:
        yield made


def test_an_upgrade_on_a_full_disk_changes_nothing(system):
    system.run("mount -t tmpfs -o size=1m none /usr/local; mkdir /usr/local/bin; echo old >/usr/local/bin/kestrel")
    assert system.install(check=False).returncode == 2
    assert system.run("find /usr/local -type f -exec head -c 9 -v {} +").stdout.split()[1:] == [
        "/usr/local/bin/kestrel",
        "<==",
        "old",
    ]


@pytest.mark.parametrize("cut_at", [1, 2])
def test_a_power_cut_is_mended_by_running_it_again(system, fleet, cut_at):
    # A cut empties each file that has been written since the last sync.
    system.run("touch /run/synced")
    system.stub(
        "sync",
        f"""echo >>/run/syncs
        if [ "$(wc -l </run/syncs)" != {cut_at} ]; then
          ls -i /etc/kestrel | awk '{{print $1}}' >/run/synced; exit; fi
        for file in /etc/kestrel/*; do grep -qx "$(stat -c %i "$file")" /run/synced || truncate -s 0 "$file"; done
        kill -9 $PPID""",
    )
    assert system.install(fleet.file, check=False).returncode != 0
    assert not system.run("find /etc/kestrel -name '*.toml' -empty").stdout
    system.stub("sync", "")
    system.install(fleet.file)
    system.run(f"cd /etc/kestrel; cmp fleet.toml {fleet.file}; cmp kestrel.toml /usr/local/share/kestrel/kestrel.toml")
    assert system.run("ls -A /etc/kestrel").stdout.split() == ["fleet.toml", "kestrel.toml"]


def test_only_the_first_installation_enables_the_service_even_with_settings_in_place(system):
    system.run("mkdir /etc/kestrel; echo 'site = \"camp\"' >/etc/kestrel/kestrel.toml")
    system.install()
    assert "enable" in system.run("cat /run/systemctl; rm /run/systemctl; touch /run/systemctl").stdout
    system.install()
    assert "enable" not in system.run("cat /run/systemctl").stdout
    assert "camp" in system.run("cat /etc/kestrel/kestrel.toml").stdout


def test_a_systemd_without_credentials_is_given_another_way_to_the_fleet_file(system, fleet):
    system.stub_systemctl(239)
    system.install(fleet.file)
    lines = system.run("cat /etc/systemd/system/kestrel.service.d/*").stdout.splitlines()
    unit = dict(line.split("=", 1) for line in lines[1:])
    system.run(f"install -d -o kestrel /run/{unit['RuntimeDirectory']}")
    system.run(f"USER=kestrel; {unit['ExecStartPre'].removeprefix('+')}")  # as systemd sets it
    system.run(f"{AS_SERVICE} {unit['Environment']} sh -c 'test -r $CREDENTIALS_DIRECTORY/fleet.toml'")
    system.stub_systemctl(252)
    system.install()
    assert not system.run("ls /etc/systemd/system/kestrel.service.d").stdout


def export_of_a_bundle(fleet, tmp_path):
    source = fleet.source(write_tree(tmp_path / "v1"))
    kestrel("export", tmp_path / "export", *source.places[:6])
    return tmp_path / "export"


def test_the_service_and_root_share_their_default_folders(system, fleet, tmp_path):
    system.install(fleet.file)
    system.run(f": >/etc/kestrel/kestrel.toml; kestrel import {export_of_a_bundle(fleet, tmp_path)}")
    system.run("install -D -o kestrel /etc/kestrel/fleet.toml /run/credentials/fleet.toml")
    verified = system.run(f"{AS_SERVICE} CREDENTIALS_DIRECTORY=/run/credentials kestrel verify --json")
    assert "/var/lib/kestrel/bundles/maps" in verified.stdout


def test_an_import_before_the_first_start_leaves_moved_folders_to_the_service(system, fleet, tmp_path):
    system.install(fleet.file)
    system.run("install -d -o kestrel /srv/kestrel; sed -i s,/var/lib/,/srv/, /etc/kestrel/kestrel.toml")
    system.run(f"kestrel import {export_of_a_bundle(fleet, tmp_path)}; test -d /srv/kestrel/bundles/maps")
    assert not system.run("find /srv/kestrel ! -user kestrel").stdout


def test_the_package_takes_over_from_the_stick(tmp_path):
    with System(tmp_path / "system") as system:
        system.install()
        system.run(f"cp -r {system.folder}/files/. /usr; /usr/share/kestrel/set-up-service")
        assert system.run("command -v kestrel").stdout == "/usr/bin/kestrel\n", "the stick's program still runs"
        assert "reenable kestrel.service" in system.run("cat /run/systemctl").stdout
        assert system.run("find /usr/local -ipath '*kestrel*' -type f").stdout == ""


def test_an_older_package_leaves_the_sticks_program(tmp_path):
    with System(tmp_path / "system") as system:
        system.install()
        system.run(f"cp -r {system.folder}/files/. /usr; echo 'echo kestrel 0.0.9' >/usr/bin/kestrel")
        system.run("/usr/share/kestrel/set-up-service")
        assert system.run("command -v kestrel").stdout == "/usr/local/bin/kestrel\n"


def test_the_program_has_the_newest_number_in_the_changelog():
    """The package takes its version from the same place, and apt and the service's set-up go by it."""
    newest, previous, *_ = re.findall(r"^## (\d\S*)", (PACKAGING.parent / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert kestrel("--version").stdout == f"kestrel {newest}\n"
    subprocess.run(["dpkg", "--compare-versions", newest, "gt", previous], check=True)


@pytest.mark.parametrize("from_package", [False, True])
def test_an_installation_after_a_removal_enables_the_service_again(system, from_package):
    system.install()
    system.run(f"cd /usr/local; rm $(tar -tf {system.folder}/stick/*.tar.gz); : >/run/systemctl")
    if from_package:
        system.run(f"cp -r {system.folder}/files/. /usr; sh {PACKAGING}/debian/postinst configure ''")
    else:
        system.install()
    assert "enable kestrel.service" in system.run("cat /run/systemctl").stdout
    assert not system.run("find /usr/share/kestrel /usr/local -name 'first-*' || true").stdout


def test_a_purge_of_the_package_leaves_the_sticks_service_alone(system):
    system.install()
    system.stub("deb-systemd-invoke", "touch /run/stopped")
    system.run(f"mkdir -p /run/systemd/system; sh {PACKAGING}/debian/prerm remove; sh {PACKAGING}/debian/postrm purge")
    system.run("test -e /etc/kestrel/kestrel.toml; test ! -e /run/stopped")
