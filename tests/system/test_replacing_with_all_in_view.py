"""`key replace` hides no bundle that the operator had no chance to keep."""

import itertools
import re

import pytest
from harness import expect, kestrel, known_bug, wait_until
from operating import enrol, gives_a_go, publish, run_on, versions_on
from test_lasting_replacements import replace
from watching import own_cache  # noqa: F401


def test_it_waits_until_a_new_first_contact_has_heard_from_a_laptop(fleet):
    fleet.file.write_text(re.sub(r"Unix time \d+", "Unix time 1700000000", fleet.file.read_text()))
    laptop, successor = enrol(fleet, "laptop"), enrol(fleet, "successor")
    publish(laptop, 1)
    assert "knows any bundle" in replace(fleet, successor.start(), code=2).stderr
    laptop.start(peers=[successor])
    successor.wait_for("complete")
    assert "maps v1 stays valid" in replace(fleet, successor, "--keep", "maps").stdout


def test_dropping_one_bundle_does_not_end_that_wait(fleet):
    fleet.file.write_text(re.sub(r"Unix time \d+", "Unix time 1700000000", fleet.file.read_text()))
    successor = enrol(fleet, "successor").start()
    assert "knows any bundle" in replace(fleet, successor, "--drop", "maps", code=2).stderr
    assert "Replaced" in replace(fleet, successor, "--drop", "*").stdout


def test_it_names_every_bundle_behind_a_thin_link(fleet):
    office, successor = enrol(fleet, "office"), enrol(fleet, "successor")
    names = {f"a-bundle-with-a-rather-long-name-that-takes-room-on-a-link-{i}" for i in range(100)}
    for name in names:
        publish(office, 1, name=name)
    office.start("--link-rate", "32kbit", "--link-rtt", "600")
    wait_until(lambda: len(office.events("complete")) == len(names))
    said = replace(fleet, successor, "--peer", office.address, code=2).stderr
    assert set(re.findall(r"(\S+) v1", said)) == names


def test_keep_covers_a_laptops_earlier_version_that_its_card_has_no_room_for(fleet):
    office, box, laptop, successor = (enrol(fleet, name) for name in ("office", "box", "laptop", "successor"))
    names = [f"a-bundle-with-a-rather-long-name-that-takes-room-on-a-card-{i:02}" for i in range(20)]
    for name in names:
        publish(office, 1, name=name)
    office.start(peers=[box.start()])
    laptop.start(peers=[box])
    assert gives_a_go(office, "--expect", 3, "--wait", "--timeout", "100s")
    laptop.stop()
    for name in names:
        publish(office, 2, name=name)
        box.wait_for("complete", name=name, version=2)
    office.stop()
    said = replace(fleet, successor, "--peer", box.address, *(f"--keep={name}" for name in names)).stdout
    assert set(re.findall(r"(\S+) v1 stays valid", said)) == set(names)


def test_a_bundle_that_this_machine_knows_does_not_end_that_wait(fleet):
    fleet.file.write_text(re.sub(r"Unix time \d+", "Unix time 1700000000", fleet.file.read_text()))
    laptop, office, box = (enrol(fleet, name) for name in ("laptop", "office", "box"))
    publish(laptop, 1)
    publish(office, 2, name="forms")
    assert "knows any bundle" in replace(fleet, office, "--peer", box.start().address, code=2).stderr
    laptop.start(peers=[box])
    box.wait_for("complete")
    said = replace(fleet, office, "--peer", box.address, "--keep", "maps").stdout
    assert "maps v1 stays valid" in said and "forms v1 stays valid" in said


def test_one_that_an_earlier_replacement_has_dropped_does(fleet):
    fleet.file.write_text(re.sub(r"Unix time \d+", "Unix time 1700000000", fleet.file.read_text()))
    office, box = enrol(fleet, "office"), enrol(fleet, "box")
    publish(office, 1)
    office.start(peers=[box.start()])
    box.wait_for("complete")
    replace(fleet, office, "--peer", box.address, "--drop", "maps")
    for machine in (office, box):
        machine.wait_for_log("is untrusted")
    (fleet.folder / "new.key").unlink()
    replace(fleet, office, "--peer", box.address)
    box.wait_for("trust", replaced=2)


FAR_BEHIND = known_bug("a full card does not name a laptop's earlier version, nor a head its ninth ancestor")


@pytest.mark.parametrize(("updated", "behind"), [(20, 1), (1, 8), pytest.param(1, 9, marks=FAR_BEHIND)])
def test_keep_covers_it_too_while_the_laptop_has_yet_to_get_the_next(fleet, updated, behind):
    office, laptop, successor = (enrol(fleet, name) for name in ("office", "laptop", "successor"))
    names = [f"a-bundle-with-a-rather-long-name-that-takes-room-on-a-card-{i:02}" for i in range(20)]
    for name in names:
        publish(office, 1, name=name)
    run_on(office, "export", office.folder / "stick")  # so that no card of the office's names them
    run_on(laptop, "import", office.folder / "stick", "--out", laptop.out)
    kestrel("pause", "--config", "/dev/null", "--state", laptop.start().state)
    for name, seed in itertools.product(names[:updated], range(2, 2 + behind)):
        publish(office, seed, name=name)
    office.start(peers=[laptop])
    wait_until(lambda: sum(versions_on(laptop).values()) == len(names) + updated * behind)
    office.stop()
    replace(fleet, successor, "--peer", laptop.address, *(f"--keep={name}" for name in names))
    laptop.wait_for("trust", replaced=1)
    laptop.stop()
    expect("is untrusted" not in run_on(laptop, "status").stdout, "the laptop's version is hidden")
