"""A drive that holds the state folder as well as the bundles."""

import pytest
from harness import kestrel, wait_until, write_random, write_tree
from mounted import mounted, run
from small_disk import SmallDisk
from test_field import skip_unless_able_to_mount
from test_import_guards import release


@pytest.mark.parametrize("sandboxed", [False, True])
@pytest.mark.parametrize("state", ["state", "."])
def test_a_peer_does_not_start_afresh_in_the_bare_mount_point(fleet, tmp_path, monkeypatch, state, sandboxed):
    skip_unless_able_to_mount()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    source, laptop = fleet.source(write_tree(tmp_path / "v1")), fleet.machine()
    image, point = tmp_path / "image", tmp_path / "drive"
    point.mkdir()
    run("truncate", "-s", "64M", image)
    run("mkfs.ext4", "-q", image)
    laptop.state, laptop.out = point / state, (tmp_path if state == "." else point) / "out"
    script = 'mount -o loop "$0" "$1" && shift && exec "$@"'
    laptop.launch(["unshare", "--mount", "sh", "-c", script, image, point, *laptop.command(peers=[source])])
    laptop.wait_for("complete")
    laptop.stop()

    sandbox = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" "$0" && exec "$@"', point] if sandboxed else []
    refused = kestrel(*laptop.command("--exit-when-complete", peers=[source])[1:], code=2, under=sandbox)
    assert "is not mounted" in refused.stderr
    assert not list(point.iterdir())

    next(note for note in (tmp_path / "cache").rglob("*") if str(note) + '"' in refused.stderr).unlink()
    laptop.start(peers=[source]).wait_for("complete")


@pytest.mark.parametrize("state", ["state", "."])
def test_there_is_no_go_while_the_drive_that_records_a_publication_is_away(fleet, tmp_path, monkeypatch, state):
    skip_unless_able_to_mount()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    source, office, point = fleet.source(write_random(tmp_path / "v1", 1000)), fleet.machine(), tmp_path / "drive"
    office.state = point / state
    question = ["fleet", *office.places[:6], "--peer", source.address, "--expect", "1"]
    with mounted("ext4", point):
        kestrel(*question, "--wait")
        office.publish(write_random(tmp_path / "v2", 1000, seed=2), "maps", "--number", 2)
        kestrel(*question, code=1)
    point.mkdir(exist_ok=True)
    assert "is not mounted" in kestrel(*question, "--wait", code=2).stderr


@pytest.mark.parametrize("target", ["{}/drive/lib", "drive/lib", "drive/../drive/./lib/", "other/lib"])
def test_nor_is_there_one_if_a_link_leads_to_that_drive(fleet, tmp_path, monkeypatch, target):
    skip_unless_able_to_mount()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    source, office, point = fleet.source(write_random(tmp_path / "v1", 1000)), fleet.machine(), tmp_path / "drive"
    (tmp_path / "link").symlink_to(target.format(tmp_path))
    (tmp_path / "other").symlink_to("drive")
    office.state = tmp_path / "link/state"
    question = ["fleet", *office.places[:6], "--peer", source.address, "--expect", "1", "--wait"]
    with mounted("ext4", point):
        (point / "lib").mkdir()
        kestrel(*question)
        office.publish(write_random(tmp_path / "v2", 1000, seed=2), "maps", "--number", 2)
    point.mkdir(exist_ok=True)
    assert "is not mounted" in kestrel(*question, code=2).stderr


def test_nor_if_the_link_ends_with_a_slash_and_the_mount_point_has_gone_too(fleet, tmp_path, monkeypatch):
    skip_unless_able_to_mount()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    office, point = fleet.machine(), tmp_path / "drive"
    (tmp_path / "link").symlink_to(f"{point}/")
    office.state = tmp_path / "link/state"
    with mounted("ext4", point):
        office.publish(write_random(tmp_path / "v1", 1000))
    point.rmdir()
    question = ["fleet", *office.places[:6], "--peer", fleet.source(tmp_path / "v1").address, "--expect", "1", "--wait"]
    assert "is not mounted" in kestrel(*question, code=2).stderr


@pytest.mark.parametrize("state", ["state", "."])
def test_a_running_peer_waits_for_the_drive_of_its_state_folder(fleet, tmp_path, monkeypatch, state):
    skip_unless_able_to_mount()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    source, laptop = fleet.source(write_random(tmp_path / "v1", 100_000)), fleet.machine()
    point, parked = tmp_path / "drive", tmp_path / "parked"
    laptop.state = point / state
    parked.mkdir()
    with mounted("ext4", point):
        laptop.start(peers=[source]).wait_for("complete")
        run("mount", "--bind", point, parked)
        run("umount", "--lazy", point)
        try:
            source.publish(write_random(tmp_path / "v2", 100_000, seed=2))
            wait_until(lambda: "is not mounted" in laptop.log() or len(laptop.events("complete")) > 1)
            assert [event["version"] for event in laptop.events("complete")] == [1]
            assert not list(point.rglob("versions"))
        finally:
            run("mount", "--bind", parked, point)
            run("umount", "--lazy", parked)
        laptop.wait_for("complete", version=2)
        laptop.stop()
        assert [(it["version"], it["complete"]) for it in laptop.status()] == [(2, True)]


def test_a_running_peer_keeps_no_records_on_another_drive_at_the_same_mount_point(fleet, tmp_path, monkeypatch):
    skip_unless_able_to_mount()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    source, laptop = fleet.source(write_random(tmp_path / "v1", 100_000)), fleet.machine()
    point = tmp_path / "drive"
    laptop.state = point / "state"
    with mounted("ext4", point):
        laptop.start(peers=[source]).wait_for("complete")
        with mounted("tmpfs", point):
            source.publish(write_random(tmp_path / "v2", 100_000, seed=2))
            wait_until(lambda: "another drive" in laptop.log() or len(laptop.events("complete")) > 1)
            assert [event["version"] for event in laptop.events("complete")] == [1]
            assert not list(point.iterdir())
        laptop.wait_for("complete", version=2)
        laptop.stop()
        assert [(it["version"], it["complete"]) for it in laptop.status()] == [(2, True)]


def test_a_running_peer_knows_the_drive_of_its_state_folder_as_another_device(fleet, tmp_path, monkeypatch):
    skip_unless_able_to_mount()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    source, laptop = fleet.source(write_random(tmp_path / "v1", 100_000)), fleet.machine()
    point, parked = tmp_path / "drive", tmp_path / "parked"
    laptop.state = point / "state"
    parked.mkdir()
    with mounted("ext4", point):
        laptop.start(peers=[source]).wait_for("complete")
        run("mount", "--bind", "--make-private", point, parked)
        run("bindfs", "-o", "nonempty", parked, point)
        try:
            source.publish(write_random(tmp_path / "v2", 100_000, seed=2))
            laptop.wait_for("complete", version=2)
            laptop.stop()
        finally:
            for place in (point, parked):
                run("umount", "--lazy", place)


def import_as_root_without_the_drive(fleet, tmp_path, peers_cache):
    """Gives what it printed on standard error."""
    stick, laptop = release(fleet.machine(), tmp_path, 1), fleet.machine()
    image, point = tmp_path / "image", tmp_path / "drive"
    laptop.state, laptop.out = point / "state", point / "out"
    with SmallDisk(point) as disk:
        run("truncate", "-s", "64M", image)
        run("mkfs.ext4", "-q", image)
        run(*disk.enter, "mount", "-n", "-t", "tmpfs", "none", "/var/lib")
        run(*disk.enter, "mount", "-o", "loop", image, point)
        kestrel("import", stick, *laptop.places, under=[*disk.enter, "env", f"XDG_CACHE_HOME={peers_cache}"])
        run(*disk.enter, "umount", point)
        run(*disk.enter, "umount", "-l", point)
        as_root = [*disk.enter, "env", f"XDG_CACHE_HOME={tmp_path}/cache", "sh", "-c", '"$@"; :', "-"]
        return kestrel("import", stick, *laptop.places, under=as_root).stderr


def test_root_knows_of_a_drive_that_only_the_service_has_seen(fleet, tmp_path):
    assert "is not mounted" in import_as_root_without_the_drive(fleet, tmp_path, "/var/lib/kestrel/.cache")
    assert not list((tmp_path / "drive").iterdir())


def test_root_knows_of_a_drive_that_is_noted_in_another_cache_folder(fleet, tmp_path):
    assert "is not mounted" in import_as_root_without_the_drive(fleet, tmp_path, tmp_path / "elsewhere")
    assert not list((tmp_path / "drive").iterdir())
