"""Settings that are easily misread, and machines that are set up oddly."""

import os
import resource
import shutil
import tempfile
from pathlib import Path

import pytest
from harness import KESTREL, events_in, kestrel, wait_until, write_tree
from mounted import mounted, run
from test_field import skip_unless_able_to_mount


@pytest.mark.parametrize("rate", ["0", "0kbit", "0.0MB/s"])
def test_a_cap_of_zero_is_not_taken_for_no_cap(fleet, rate):
    assert "none means no limit" in kestrel(*fleet.machine().command("--up", rate)[1:], code=2).stderr


@pytest.mark.parametrize("label", ["3.10", "12e3", "1_000"])
def test_a_label_that_looks_like_a_number_is_kept_as_written(fleet, tmp_path, label):
    laptop, settings = fleet.machine(), tmp_path / "kestrel.toml"
    settings.write_text(f'\ufeffname = "é"\r\nsite = {label} # é\n')
    laptop.launch([settings if word == "/dev/null" else word for word in laptop.command()])
    address = laptop.wait_for("listening")["address"]
    seen = kestrel(
        "fleet", "--fleet", fleet.file, "--config", "/dev/null", "--peer", address, "--json", "--all", code=1
    )
    assert [peer["site"] for peer in events_in(seen.stdout)[-1]["peers"]] == [label]


def test_init_writes_no_key_that_others_could_read(tmp_path):
    skip_unless_able_to_mount()
    with mounted("exfat", tmp_path / "stick"):
        assert "other users could read" in kestrel("init", tmp_path / "stick", code=2).stderr
        assert not list((tmp_path / "stick").iterdir())


def test_a_name_that_the_file_system_forbids_is_named_as_the_cause(fleet, tmp_path):
    skip_unless_able_to_mount()
    (write_tree(tmp_path / "v1") / "08:30.csv").write_text("x")
    source, laptop, image = fleet.source(tmp_path / "v1"), fleet.machine(), tmp_path / "image"
    laptop.out.mkdir()
    run("truncate", "-s", "64M", image)
    run("mkntfs", "-q", "-F", "-f", image)
    run("mount", "-t", "ntfs-3g", "-o", "loop,windows_names", image, laptop.out)
    try:
        laptop.start(peers=[source]).wait_for_log("does not allow some character of that name")
    finally:
        run("umount", "--lazy", laptop.out)


def test_the_machines_openssl_configuration_takes_no_algorithm_away(fleet, tmp_path):
    settings = tmp_path / "openssl.cnf"
    settings.write_text("openssl_conf = init\n[init]\nalg_section = all\n[all]\ndefault_properties = fips=yes\n")
    source = fleet.source(write_tree(tmp_path / "v1"))
    fleet.machine().start(peers=[source], env={**os.environ, "OPENSSL_CONF": str(settings)}).wait_for("complete")


def test_a_peer_outlasts_a_time_without_new_threads(fleet, tmp_path):
    source, laptop = fleet.machine().start(), fleet.machine()
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:  # which a user other than root can reach
        home, user = Path(folder), 61_000
        program, fleet_file = shutil.copy(KESTREL, home), shutil.copy(fleet.file, home)
        for path in (home, fleet_file):
            os.chown(path, user, user)
        laptop.state, laptop.out = home / "state", home / "out"
        words = [fleet_file if word == str(fleet.file) else word for word in laptop.command(peers=[source])[1:]]
        as_user = ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
        laptop.launch([*as_user, program, *words, "--on-complete", f"touch {home}/ran"])
        laptop.wait_for("listening")
        allowed = resource.getrlimit(resource.RLIMIT_NPROC)[0]
        limit = [*as_user, "prlimit", f"--pid={laptop.process.pid}"]
        run(*limit, "--nproc=1:")
        source.publish(write_tree(tmp_path / "v1"))
        laptop.wait_for_log("cannot start /bin/sh")
        assert not (home / "ran").exists()
        run(*limit, f"--nproc={'unlimited' if allowed < 0 else allowed}:")
        wait_until((home / "ran").exists)
        assert laptop.stop() == 0
