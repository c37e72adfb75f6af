"""A disk that another program fills, files that decay, and a tree that a crash of release 0.1.0 left behind."""

import os
import shutil
import signal
import subprocess

from harness import snapshot, wait_until, write_random
from test_medium import laptop_on, make_volume  # noqa: F401


def test_one_of_two_half_done_bundles_installs_although_the_disk_is_filled(make_volume, fleet, tmp_path):  # noqa: F811
    volume, source = make_volume(size=48 << 20), fleet.machine()
    for seed, name in enumerate(("first", "second")):
        source.publish(write_random(tmp_path / name, 8_000_000, seed), name)
    laptop = laptop_on(volume, fleet, with_state=True).start("--down", "16mbit", peers=[source.start()])
    wait_until(lambda: list(laptop.out.glob(".kestrel/*~room")))
    laptop.process.send_signal(signal.SIGSTOP)
    volume.fill()
    laptop.process.send_signal(signal.SIGCONT)
    laptop.wait_for("complete")


def test_a_file_that_decays_under_a_running_peer_is_not_set_aside(make_volume, fleet, tmp_path):  # noqa: F811
    volume, path = make_volume(), write_random(tmp_path / "maps", 300_000)
    laptop = laptop_on(volume, fleet).start(peers=[fleet.source(path)])
    laptop.wait_for("complete")
    volume.decay(path.read_bytes()[5000:5032])
    subprocess.run(["dd", f"if={laptop.out / 'maps'}", "iflag=nocache", "count=0"], capture_output=True, check=True)
    fleet.machine().start(peers=[laptop])  # whose reads find it
    wait_until(lambda: len(laptop.events("complete")) == 2)
    laptop.stop()
    laptop.verify()
    assert not (laptop.out / "_aside").exists()


def test_an_unknown_tree_with_the_staged_name_is_examined_and_never_written(fleet, tmp_path):
    write_random(tmp_path / "maps/table", 100_000)
    source, laptop = fleet.source(tmp_path / "maps"), fleet.machine()
    laptop.start(peers=[source]).wait_for("complete")
    laptop.stop()
    [version] = os.listdir(laptop.state / "versions")
    old = laptop.out / f".kestrel/maps@{version[:16]}"
    old.mkdir()
    (old / "table").write_text("a user's work")
    shutil.rmtree(laptop.state)
    laptop.start(peers=[source]).wait_for("complete")
    wait_until(lambda: [path.read_text() for path in laptop.out.glob("_aside/*/table")] == ["a user's work"])
    assert snapshot(laptop.out / "maps") == snapshot(tmp_path / "maps")
