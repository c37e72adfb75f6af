"""`status` and the fleet's view say why a bundle is held up, as the log does."""

from harness import events_in, kestrel, status_text, wait_until, write_random, write_tree
from held_link import HeldLink


def text_of_status(machine):
    return kestrel("status", *machine.places[:6]).stdout


def test_a_download_that_gets_no_data_has_the_logs_reason_until_it_is_complete(fleet, tmp_path):
    with HeldLink(fleet.source(write_random(tmp_path / "maps", 2_000_000)), 500_000) as link:
        laptop = fleet.machine().start(peers=[link])
        laptop.wait_for_log("is stuck")
        assert "is stuck" in laptop.status()[0]["problem"]
        assert "problem: maps v1 is stuck" in text_of_status(laptop)
        link.release()
        laptop.wait_for("complete")
    assert laptop.status()[0]["problem"] is None


def test_a_download_whose_only_source_has_gone_names_the_silent_contact(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "maps", 2_000_000))
    with HeldLink(source, 500_000) as link:
        laptop = fleet.machine().start(peers=[link])
        laptop.wait_for("progress", lambda event: event["saved_bytes"])
        laptop.stop()
        source.stop()
        laptop.start(peers=[link]).wait_for_log("no contact answers")
        assert f"no contact answers ({link.address})" in laptop.status()[0]["problem"]


def test_a_machine_with_no_bundle_says_why(fleet):
    laptop = fleet.machine().start(peers=[fleet.machine().start()])
    laptop.wait_for_log("no neighbour offers a bundle")
    assert "no neighbour offers a bundle" in text_of_status(laptop)


def test_a_seed_in_the_way_is_not_shown_as_a_disk_error(fleet, tmp_path):
    source, laptop = fleet.source(write_tree(tmp_path / "v1")), fleet.machine()
    laptop.start("--name", "laptop", "--seed-from", write_tree(laptop.out / "maps"), peers=[source])
    laptop.wait_for("complete")
    source.publish(write_tree(tmp_path / "v2", seed=2))
    laptop.wait_for("progress", phase="blocked")
    wait_until(lambda: "given as a seed" in (laptop.status()[0]["problem"] or ""), "status to name the seed")

    def state():
        view = kestrel("fleet", *source.places[:6], "--expect", 2, "--json", code=1).stdout
        return next((peer["state"] for peer in events_in(view)[-1]["peers"] if peer["name"] == "laptop"), None)

    assert wait_until(lambda: (found := state()) in ("blocked", "disk_error") and found) == "blocked"


def test_a_relay_that_passes_a_bundle_on_does_not_say_that_there_is_none(fleet, tmp_path):
    relay = fleet.machine().start("--relay-only", peers=[fleet.source(write_random(tmp_path / "maps", 1000))])
    wait_until(lambda: "passed on by this relay" in status_text(relay))
    assert "No bundles yet" not in status_text(relay)
