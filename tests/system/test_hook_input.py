"""An --on-complete command is given only what was signed, and counts only if it could read nothing else."""

import os
import shutil

import pytest
from harness import expect, snapshot, wait_until, write_random


def test_a_run_does_not_count_if_a_file_was_written_and_put_back_with_its_date(fleet, tmp_path):
    signed = write_random(tmp_path / "tree/doses", 5000)
    laptop, seen, saved = fleet.machine(), tmp_path / "seen", tmp_path / "saved"
    hook = f"""cd {tmp_path}; touch began; until [ -e go ]; do sleep .01; done
        cp "$KESTREL_PATH/doses" seen; touch read; until [ -e end ]; do sleep .01; done"""
    laptop.start("--on-complete", hook, "--exit-when-complete", peers=[fleet.source(signed.parent)])
    wait_until((tmp_path / "began").exists, "the command")
    installed = laptop.out / "maps/doses"
    shutil.copy2(installed, saved)
    with installed.open("r+b", buffering=0) as file:
        file.write(bytes(5000))
        (tmp_path / "go").touch()
        wait_until((tmp_path / "read").exists, "the command to read")
        shutil.copy2(saved, installed)
    (tmp_path / "end").touch()
    assert laptop.wait_for_exit() != 0 or seen.read_bytes() == signed.read_bytes()


def test_a_publishers_command_is_not_given_what_was_excluded(fleet, tmp_path):
    roads = write_random(tmp_path / "tree/roads", 5000)
    write_random(tmp_path / "tree/secret/patients", 100)
    publisher = fleet.machine()
    publisher.publish(roads.parent, "maps", "--exclude", "secret")
    publisher.start("--on-complete", f'cp -r "$KESTREL_PATH" {tmp_path}/handout').wait_for("hook", exit_code=0)
    assert snapshot(tmp_path / "handout") == {"roads": snapshot(roads)}


@pytest.mark.parametrize("way_out", ["remove", "move"])
def test_the_command_waits_while_a_folder_that_holds_more_is_published_from_the_output_folder(fleet, tmp_path, way_out):
    publisher, handout = fleet.machine(), tmp_path / "handout"
    tree = publisher.out / "maps"
    for name in ("roads", "secret"):
        write_random(tree / name, 100)
    publisher.publish(tree, "maps", "--exclude", "secret")
    publisher.start("--on-complete", f'cp -r "$KESTREL_PATH/." {handout}')
    wait_until(lambda: publisher.status()[0].get("problem") or publisher.events("hook"), "the refusal")
    assert not handout.exists()
    assert not publisher.status()[0]["complete"]
    fleet.machine().start(peers=[publisher]).wait_for("complete")  # it is served all the same
    if way_out == "remove":
        (tree / "secret").unlink()
    else:
        publisher.publish(tree.rename(tmp_path / "tree"), "maps", "--exclude", "secret")
    publisher.wait_for("hook", exit_code=0)
    assert list(snapshot(handout)) == ["roads"]


@pytest.mark.parametrize("kind", ["publisher", "seed"])
@pytest.mark.parametrize("failure", ["exit 1", "exit 0"])
def test_a_file_that_is_added_after_the_first_look_spoils_the_run_and_is_in_no_other(fleet, tmp_path, kind, failure):
    roads, machine = write_random(tmp_path / "tree/roads", 5000), fleet.machine()
    hook = f"""cd {tmp_path}; if mkdir began; then echo draft >"$KESTREL_PATH/draft"; {failure}; fi
        cp -r "$KESTREL_PATH" handout"""
    if kind == "seed":
        seed = shutil.copytree(roads.parent, tmp_path / "seed")
        machine.start("--on-complete", hook, "--seed-from", seed, peers=[fleet.source(roads.parent)])
    else:
        machine.publish(roads.parent)
        machine.start("--on-complete", hook)
    machine.wait_for("hook", exit_code=0)
    assert snapshot(tmp_path / "handout") == {"roads": snapshot(roads)}


def test_a_file_that_comes_and_goes_during_a_publishers_command_spoils_the_run(fleet, tmp_path):
    office = fleet.machine()
    office.publish(write_random(tmp_path / "tree/roads", 1000).parent)
    hook = f"""cd {tmp_path}; rm -rf handout; ! mkdir began || echo draft >tree/draft
        cp -r "$KESTREL_PATH" handout; rm -f tree/draft"""
    office.start("--on-complete", hook).wait_for("hook", exit_code=0)
    expect(os.listdir(tmp_path / "handout") == ["roads"], "a run counts that has copied the draft")
