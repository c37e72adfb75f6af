"""Open bugs of --exit-when-complete. See the README's known issues."""

from harness import expect, kestrel, known_bug, wait_until, write_random


@known_bug("a publisher on a thin link leaves a crowd's dials unanswered, and the laptops take it for absent")
def test_a_crowd_waits_for_a_busy_publisher(fleet, tmp_path):
    office, stick = fleet.machine(), tmp_path / "stick"
    office.publish(write_random(tmp_path / "maps", 100))
    stick.mkdir()
    kestrel("export", stick, *office.places[:6])
    crowd = [fleet.machine() for _ in range(60)]
    for laptop in crowd:
        kestrel("import", stick, *laptop.places)
    office.publish(write_random(tmp_path / "orders", 300_000), "orders")
    office.start("--link-up", "64kbit").wait_for("complete", name="orders")
    for laptop in crowd:
        laptop.launch(laptop.command("--exit-when-complete", "--link-rtt", "1500", "--link-loss", "35", peers=[office]))

    wait_until(lambda: any(laptop.process.poll() is not None for laptop in crowd), "the first exit")
    assert office.process.poll() is None
    expect(all(laptop.process.poll() != 1 for laptop in crowd), "a laptop gave up")
