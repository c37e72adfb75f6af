"""What a machine says last, or when it is asked, is true of its disk and of its peer."""

import shutil
import signal

import pytest
from harness import kestrel, wait_until, write_random, write_tree
from operating import run_on
from watching import ask_json, by_name, join, own_cache  # noqa: F401


@pytest.fixture
def office(fleet, tmp_path):
    write_random(tmp_path / "v1/doses", 1000)
    return fleet.source(tmp_path / "v1", "--name", "office")


def test_a_file_that_is_changed_just_before_the_peer_stops_prevents_a_go(fleet, office):
    laptop = join(fleet, office, "laptop")
    laptop.wait_for("complete")
    kestrel("pause", "--config", "/dev/null", "--state", laptop.state)  # so that no repair can come in time
    laptop.process.send_signal(signal.SIGSTOP)
    (laptop.out / "maps/doses").write_text("changed")
    laptop.process.send_signal(signal.SIGTERM)
    laptop.stop(signal.SIGCONT)
    assert ask_json(fleet, office, "--expect", "2", code=1)["verdict"] == "no_go"


def test_exit_0_needs_the_bundle_that_anothers_command_has_changed(fleet, office, tmp_path):
    laptop = fleet.machine()
    spoil = f'[ $KESTREL_NAME = maps ] || rm "{laptop.out}/maps/doses"'
    options = ["--exit-when-complete", "--on-complete", spoil]
    assert laptop.start(*options, peers=[office]).wait_for_exit() == 0
    office.publish(write_random(tmp_path / "plugin", 1000, 2), "plugin")
    office.wait_for("complete", name="plugin")
    code = laptop.start(*options, peers=[office]).wait_for_exit()
    assert code == (0 if (laptop.out / "maps/doses").exists() else 1)


def test_a_clone_does_not_exit_with_0(fleet, office, tmp_path):
    first, second = join(fleet, office, "first"), fleet.machine("second")
    first.wait_for("complete")
    second.state.mkdir(mode=0o700, parents=True, exist_ok=True)
    shutil.copy2(first.state / "identity", second.state)
    held = f"until [ -e {tmp_path}/go ]; do sleep 0.1; done"
    second.start("--name", "second", "--exit-when-complete", "--on-complete", held, peers=[office])
    wait_until(lambda: by_name(ask_json(fleet, office, code=1)).get("second", {}).get("state") == "cloned")
    (tmp_path / "go").touch()
    assert second.wait_for_exit() == 1


def test_a_peer_that_does_not_answer_is_not_called_in_touch(fleet, office):
    laptop = join(fleet, office, "laptop")
    wait_until(lambda: any(bundle["in_touch"] and bundle["complete"] for bundle in laptop.status()))
    wait_until(lambda: (laptop.state / "last-contact").read_bytes().partition(b"\n")[2][:1] == b"\1")
    laptop.process.send_signal(signal.SIGSTOP)
    try:
        assert not laptop.status()[0]["in_touch"]
    finally:
        laptop.process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("updated", [False, True])
def test_a_seed_outside_the_output_folder_is_named_after_a_withdrawal(fleet, tmp_path, updated):
    source, laptop = fleet.source(write_tree(tmp_path / "v1")), fleet.machine()
    seed = write_tree(tmp_path / "seed")
    laptop.start("--seed-from", seed, peers=[source]).wait_for("complete")
    for number in (2, 3, 4) if updated else ():
        source.publish(write_tree(tmp_path / f"v{number}", seed=number))
        laptop.wait_for("complete", version=number)
    run_on(source, "withdraw", "maps")
    wait_until(lambda: str(seed) in (laptop.status()[0]["problem"] or ""), "status to name the seed")
    kestrel("verify", *laptop.places, code=1)
    seed.rename(tmp_path / "moved")
    laptop.wait_for("withdrawn")


def test_a_seed_of_an_earlier_version_is_named_after_a_withdrawal(fleet, tmp_path):
    seed, other = write_tree(tmp_path / "seed"), write_random(tmp_path / "other/more", 1000, 9).parent
    write_random(write_tree(tmp_path / "v1") / "more", 1000, 9)
    source, laptop = fleet.source(tmp_path / "v1"), fleet.machine()
    laptop.start("--seed-from", seed, "--seed-from", other, peers=[source]).wait_for("complete")
    run_on(source, "withdraw", "maps")
    wait_until(lambda: laptop.events("withdrawn") or laptop.status()[0]["problem"])
    assert str(seed) in (laptop.status()[0]["problem"] or "")
    assert str(other) not in laptop.status()[0]["problem"]
