"""`run --relay-only` passes bundles on between two networks, and stores none."""

import pytest
from harness import kestrel, snapshot, status_text, wait_until, write_random
from watching import ask_json, by_name, own_cache  # noqa: F401


def test_a_relay_is_the_only_way_to_a_laptop(fleet, lab, tmp_path):
    between = lab.namespace()
    between.add_switch("east", "10.0.1.1/24")
    between.add_switch("west", "10.0.2.1/24")
    office, box, laptop = (fleet.machine(name) for name in ("office", "box", "laptop"))
    maps = write_random(tmp_path / "maps" / "tiles", 3_000_000, 1).parent
    office.publish(maps, "maps")
    lab.namespace().plug(between, "east", "10.0.1.2/24").start(office)
    between.start(box, "--relay-only", "--peer", "10.0.1.2")
    lab.namespace().plug(between, "west", "10.0.2.2/24").start(laptop, "--peer", "10.0.2.1")
    laptop.wait_for("complete", version=1)
    write_random(maps / "notes", 20_000, 2)
    office.publish(maps, "maps")
    laptop.wait_for("complete", version=2)
    assert snapshot(laptop.out / "maps") == snapshot(maps)
    assert not (box.out / "maps").exists()
    assert not list(box.state.glob("versions/*"))
    wait_until(lambda: "maps v2: passed on by this relay" in status_text(box))


def test_a_relay_neither_prevents_a_go_nor_counts_for_one(fleet, tmp_path):
    office = fleet.machine("office")
    office.publish(write_random(tmp_path / "maps" / "tiles", 50_000, 1).parent, "maps")
    office.start()
    box = fleet.machine("box").start(peers=[office])
    box.wait_for("complete")
    box.stop()
    box.start("--relay-only", peers=[office])
    assert ask_json(fleet, office, "--expect", 2, "--live", code=1)["reasons"] == ["too_few"]
    (tmp_path / "roster").write_text("office\nbox\n")
    view = ask_json(fleet, office, "--roster", tmp_path / "roster", "--live", "--wait")
    assert "Relays, which install nothing: box." in view["summary"]

    # It still has the copy from before, so a withdrawal must reach it.
    box.stop()
    office.publish(write_random(tmp_path / "orders" / "text", 100, 2).parent, "orders")
    kestrel("withdraw", "maps", "--key", fleet.key, *office.places[:6])
    office.wait_for("complete", name="orders")
    wait_until(lambda: "withdrawn" in status_text(office))
    view = ask_json(fleet, office, "--roster", tmp_path / "roster", code=1)
    assert "box" in by_name(view)
    box.start("--relay-only", peers=[office])
    ask_json(fleet, office, "--roster", tmp_path / "roster", "--wait")
    assert not (box.out / "maps").exists()


@pytest.mark.parametrize("other", [["--only", "maps"], ["--exit-when-complete"], ["--on-complete", "true"]])
def test_options_that_need_a_copy_are_refused(fleet, other):
    command = fleet.machine().command("--relay-only", *other)
    assert f"leave out {other[0]}" in kestrel(*command[1:], code=2).stderr
