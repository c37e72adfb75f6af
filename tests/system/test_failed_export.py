"""An export that fails leaves the stick as it was."""

from harness import kestrel, write_tree


def test_a_damaged_copy_spoils_no_stick(fleet, tmp_path):
    office = fleet.source(write_tree(tmp_path / "v1"))
    laptop = fleet.machine().start(peers=[office])
    laptop.wait_for("complete")
    kestrel("export", tmp_path / "stick", *laptop.places[:6])
    office.publish(write_tree(tmp_path / "v2", seed=5))
    laptop.wait_for("complete", version=2)
    laptop.stop()
    (laptop.out / "maps/tool").unlink()
    (laptop.out / "maps/tool").write_bytes(bytes(5000))

    done = kestrel("export", tmp_path / "stick", *laptop.places[:6], code=1)
    assert "wipe" not in done.stdout + done.stderr
    kestrel("import", tmp_path / "stick", *fleet.machine().places)
