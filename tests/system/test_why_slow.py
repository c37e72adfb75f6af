"""The fleet's view names what holds a machine back, and the operator can steer a running peer."""

import csv

import pytest
from harness import events_in, kestrel, status_text, wait_until, write_random
from watching import ask, by_name, join, page_says


@pytest.fixture
def office(fleet, tmp_path):
    return fleet.source(write_random(tmp_path / "large", 20_000_000), "--name", "office", "--http", "0")


def row_once(office, name, condition):
    return by_name(page_says(office, lambda view: name in by_name(view) and condition(by_name(view)[name])))[name]


def steer(machine, *words, code=0):
    return kestrel(*words, "--config", "/dev/null", "--state", machine.state, code=code)


def test_a_cap_a_thin_link_and_heavy_loss_are_each_named(fleet, office):
    laptops = {
        "capped": ("capped at 200 kbit/s by --down", "--down 200kbit"),
        "thin": ("thin link", "--link-down 200kbit --link-rtt 100"),
        "lossy": ("heavy loss", "--link-down 1mbit --link-loss 65"),
    }
    for name, (_, options) in laptops.items():
        join(fleet, office, name, *options.split())
    for name, (words, _) in laptops.items():
        row = row_once(office, name, lambda row, words=words: words in (row["cause"] or "") and row["free_bytes"])
        assert kestrel("--version").stdout.split() == ["kestrel", row["release"]]
    assert row["loss"] >= 0.5
    assert row_once(office, "thin", lambda row: row["round_trip_ms"])["round_trip_ms"] >= 90


def test_the_command_hands_over_the_unfinished_machines_in_a_form_that_is_a_roster(fleet, office, tmp_path):
    join(fleet, office, "1e5", "--down", "200kbit").wait_for("progress")

    def ask_for_rows():
        text = ask(fleet, office, "--csv", "--unfinished", code=1).stdout
        (tmp_path / "left.csv").write_text(text)
        return list(csv.DictReader(text.splitlines()))

    assert [(row["name"], row["down_cap_bits_per_second"]) for row in wait_until(ask_for_rows)] == [("'1e5", "200000")]
    table = ask(fleet, office, "--roster", tmp_path / "left.csv", code=1).stdout
    assert "down 200 kbit/s" in table
    assert "Missing" not in table


def test_pause_resume_and_limit_steer_a_running_peer(fleet, office):
    laptop = join(fleet, office, "laptop", "--down", "200kbit")
    laptop.wait_for("progress")
    assert "is paused" in steer(laptop, "pause").stdout
    assert "kestrel resume" in row_once(office, "laptop", lambda row: row["state"] == "paused")["cause"]
    wait_until(lambda: "paused" in status_text(laptop))

    [limits] = events_in(steer(laptop, "limit", "--down", "none", "--up", "5Mbit", "--json").stdout)
    assert (limits["paused"], limits["up_cap_bits_per_second"], limits["down_cap_bits_per_second"]) == (True, 5e6, None)
    row_once(office, "laptop", lambda row: row["up_cap_bits_per_second"] == 5e6 and row["state"] == "paused")
    steer(laptop, "resume")
    laptop.wait_for("complete")

    assert "clear unit" in steer(laptop, "limit", "--up", "5", code=2).stderr
    laptop.stop()
    assert "no peer answers" in steer(laptop, "pause", code=2).stderr
