"""A drive that holds the state folder as well as the bundles."""

from harness import kestrel, write_tree
from mounted import run
from test_field import skip_unless_able_to_mount


def test_a_peer_does_not_start_afresh_in_the_bare_mount_point(fleet, tmp_path, monkeypatch):
    skip_unless_able_to_mount()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    source, laptop = fleet.source(write_tree(tmp_path / "v1")), fleet.machine()
    image, point = tmp_path / "image", tmp_path / "drive"
    point.mkdir()
    run("truncate", "-s", "64M", image)
    run("mkfs.ext4", "-q", image)
    laptop.state, laptop.out = point / "state", point / "out"
    script = 'mount -o loop "$0" "$1" && shift && exec "$@"'
    laptop.launch(["unshare", "--mount", "sh", "-c", script, image, point, *laptop.command(peers=[source])])
    laptop.wait_for("complete")
    laptop.stop()

    refused = kestrel(*laptop.command("--exit-when-complete", peers=[source])[1:], code=2)
    assert "is not mounted" in refused.stderr
    assert not list(point.iterdir())

    next(note for note in (tmp_path / "cache").rglob("*") if str(note) + '"' in refused.stderr).unlink()
    laptop.start(peers=[source]).wait_for("complete")
