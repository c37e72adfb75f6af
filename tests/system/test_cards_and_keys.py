"""A card that was filled on another machine, around a replacement of the key."""

import shutil

from harness import snapshot, wait_until
from mounted import run
from operating import enrol, publish, run_on


def replace_key(fleet, office, new):
    run_on(office, "key", "replace", new, "--recovery", fleet.key.with_name("recovery.key"))
    office.fleet.key = new


def test_a_thiefs_bundle_is_hidden_on_a_card_that_comes_under_a_running_peer(fleet, tmp_path):
    office, laptop, other, thief = (enrol(fleet, name) for name in ("office", "laptop", "other", "thief"))
    publish(office, 1)
    other.start(peers=[office.start()]).wait_for("complete")
    other.stop()
    publish(thief, 2, name="tools")
    office.stop()
    other.start(peers=[thief.start()]).wait_for("complete", name="tools")
    for machine in (other, thief):
        machine.stop()
    laptop.start(peers=[office.start()]).wait_for("complete")
    replace_key(fleet, office, tmp_path / "new.key")
    publish(office, 3)
    laptop.wait_for("complete", version=2)
    before = len(laptop.events("complete"))
    run("mount", "--bind", other.out, laptop.out)
    try:
        wait_until(lambda: len(laptop.events("complete")) > before)
        wait_until(lambda: not (laptop.out / "tools").exists(), "the thief's bundle to be hidden")
    finally:
        run("umount", "--lazy", laptop.out)


def test_a_laptop_that_missed_the_replacement_does_not_set_a_card_back(fleet, tmp_path):
    office, laptop, other, stale = (enrol(fleet, name) for name in ("office", "laptop", "other", "stale"))
    publish(office, 1)
    office.start()
    for machine in (laptop, stale, other):
        machine.start(peers=[office]).wait_for("complete")
    for machine in (laptop, stale):
        machine.stop()
    replace_key(fleet, office, tmp_path / "new.key")
    second = publish(office, 2)
    other.wait_for("complete", version=2)
    for machine in (other, office):
        machine.stop()
    shutil.rmtree(laptop.out)
    other.out.rename(laptop.out)
    laptop.start(peers=[stale.start()])
    wait_until(lambda: laptop.events("complete") or any("version 2" in str(it) for it in laptop.status()))
    assert snapshot(laptop.out / "maps") == snapshot(second)
