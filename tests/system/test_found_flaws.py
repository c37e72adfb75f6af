"""What `verify`, `export` or a hook's check finds on the disk counts, whatever the records and the files' times say."""

import shutil
import subprocess

import pytest
from harness import kestrel, wait_until, write_random
from test_medium import laptop_on, make_volume, named_by_verify  # noqa: F401 (a fixture)
from work import withdraw


@pytest.fixture
def decaying(make_volume, fleet, tmp_path):  # noqa: F811
    """A source, a laptop, and a function that spoils the start of its copy."""
    signed = write_random(tmp_path / "v1/app", 300_000).read_bytes()
    volume = make_volume("strictatime")
    source, laptop = fleet.source(tmp_path / "v1"), laptop_on(volume, fleet)
    return source, laptop, lambda: volume.decay(signed[5000:5032])


def let_the_first_patrol_pass(laptop):
    """It would find the decay too. It comes 10 s after `complete`, and the next a day later."""
    installed_at = (laptop.out / "maps").lstat().st_ctime
    wait_until(lambda: (laptop.out / "maps/app").stat().st_atime > installed_at + 9, "the patrol to read the file")


def test_a_running_peer_mends_what_verify_has_found(decaying):
    source, laptop, decay = decaying
    laptop.start(peers=[source]).wait_for("complete")
    source.stop()
    let_the_first_patrol_pass(laptop)
    decay()
    laptop.verify(code=1)
    wait_until(lambda: not laptop.status()[0]["complete"])
    source.start(peers=[laptop])
    wait_until(lambda: laptop.status()[0]["complete"])
    laptop.verify()


def test_a_running_peer_mends_what_export_has_found(decaying, tmp_path):
    source, laptop, decay = decaying
    laptop.start(peers=[source]).wait_for("complete")
    source.stop()
    let_the_first_patrol_pass(laptop)
    decay()
    subprocess.run(["dd", f"if={laptop.out}/maps/app", "iflag=nocache", "count=0"], check=True)
    export = ["export", tmp_path / "stick", *laptop.places[:6]]
    assert "differs from what was signed" in kestrel(*export, code=1).stderr
    wait_until(lambda: not laptop.status()[0]["complete"])
    source.start(peers=[laptop])
    wait_until(lambda: laptop.status()[0]["complete"])
    kestrel(*export)


def test_a_hook_is_not_tried_again_on_a_copy_that_has_decayed_since(decaying, tmp_path):
    source, laptop, decay = decaying
    ready, waiting, copy = tmp_path / "ready", tmp_path / "waiting", tmp_path / "copy"
    first = f"touch {waiting}; until [ -e {ready} ]; do sleep 0.05; done; exit 1"
    hook = f'[ -e {ready} ] || {{ {first}; }}; dd if="$KESTREL_PATH/app" of={copy} iflag=direct bs=1M'
    laptop.start("--on-complete", hook, peers=[source])
    try:
        wait_until(waiting.exists)
        let_the_first_patrol_pass(laptop)
        decay()
    finally:
        ready.touch()
    laptop.wait_for("hook", exit_code=0)
    assert copy.read_bytes() == (tmp_path / "v1/app").read_bytes()


@pytest.mark.parametrize("from_backup", [True, False])
def test_verify_fails_while_anything_has_the_name_of_a_withdrawn_bundle(fleet, tmp_path, from_backup):
    source = fleet.source(write_random(tmp_path / "v1/app", 300_000).parent)
    laptop = fleet.machine().start(peers=[source])
    laptop.wait_for("complete")
    subprocess.run(["cp", "-a", f"{laptop.out}/maps/.", tmp_path / "backup"], check=True)
    withdraw(source)
    laptop.wait_for("withdrawn")
    laptop.stop()
    laptop.verify()
    if from_backup:
        subprocess.run(["cp", "-a", tmp_path / "backup", laptop.out / "maps"], check=True)
    else:
        write_random(laptop.out / "maps/app", 300_000, seed=2)
    assert str(laptop.out / "maps") in laptop.verify(code=1).stdout
    (laptop.out / "maps").rename(laptop.out / "mine")
    laptop.verify()


def test_verify_fails_on_a_publisher_whose_output_folder_has_a_version_that_it_has_no_record_of(fleet, tmp_path):
    first = fleet.source(write_random(tmp_path / "v1/app", 300_000).parent)
    office = fleet.machine().start(peers=[first])
    office.wait_for("complete")
    office.stop()
    shutil.rmtree(office.state)
    office.publish(write_random(tmp_path / "v2/app", 300_000, seed=2).parent, "maps", "--number", "2")
    assert named_by_verify(office) == [str(office.out / "maps/app")]
    office.start().wait_for("complete", version=2)
    office.stop()
    office.verify()
