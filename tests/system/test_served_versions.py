"""A reader of --serve-files gets one whole version, which is meant for that machine, and only when it may."""

import http.client
import signal
import subprocess

import pytest
from browser import Browser
from harness import PATIENCE_S, expect, kestrel, known_bug, wait_until, write_random
from test_served_files import LONG, SERVE, ask, camp, curl, get, port_of  # noqa: F401

# ruff: noqa: F811


def update(folder, source, laptop, name="maps/north.bin", size=600_000):
    new = write_random(folder / name, size, seed=2).read_bytes()
    source.publish(folder, "maps", "--allow-shrink")
    laptop.wait_for("complete", version=2)
    return new


def resume(machine, path):
    url = f"http://127.0.0.1:{port_of(machine)}/maps/latest"
    command = ["curl", "--silent", "--fail", "--noproxy", "*", "--continue-at", "-", "--output", path, url]
    return subprocess.run(command, timeout=PATIENCE_S, check=False).returncode


@pytest.mark.parametrize("restarts", [False, True])
def test_a_download_is_not_resumed_with_another_versions_bytes(camp, tmp_path, restarts):
    folder, source, laptop = camp()
    got = tmp_path / "got"
    assert resume(laptop, got) == 0
    got.write_bytes(half := got.read_bytes()[:250_000])
    new = update(folder, source, laptop)
    if restarts:
        laptop.stop()
        laptop.start(*SERVE).wait_for("complete", version=2)
    assert resume(laptop, got) != 0 and got.read_bytes() == half
    assert get(laptop, "/maps/latest", Range="bytes=1000-1999") == (206, new[1000:2000])

    got.unlink()
    assert resume(laptop, got) == 0
    got.write_bytes(got.read_bytes()[:250_000])
    assert resume(laptop, got) == 0 and got.read_bytes() == new


def test_nor_is_a_broken_one_after_that_reader_has_begun_another(camp):
    folder, source, laptop = camp(4 * LONG)
    ask(laptop, "/maps/latest").close()
    new = update(folder, source, laptop, size=4 * LONG)
    assert get(laptop, "/maps/latest") == (200, new)
    assert get(laptop, "/maps/latest", Range="bytes=100-")[0] == 412


def test_nor_after_a_look_at_the_first_byte(camp):
    folder, source, laptop = camp()
    get(laptop, "/maps/latest")
    update(folder, source, laptop)
    assert get(laptop, "/maps/latest", Range="bytes=0-0")[0] == 206
    assert get(laptop, "/maps/latest", Range="bytes=100-")[0] == 412


def test_nor_after_a_download_to_another_file(camp, tmp_path):
    folder, source, laptop = camp()
    resume(laptop, tmp_path / "old")
    new = update(folder, source, laptop, size=700_000)
    resume(laptop, tmp_path / "other")
    expect(resume(laptop, tmp_path / "old") != 0 or (tmp_path / "old").read_bytes() == new, "it is a mix")


@known_bug("a reader that was refused is taken to have deleted its old copy")
def test_nor_if_it_keeps_the_old_one_after_a_refusal(camp, tmp_path):
    folder, source, laptop = camp()
    resume(laptop, tmp_path / "old")
    new = update(folder, source, laptop, size=700_000)
    assert resume(laptop, tmp_path / "old") != 0
    resume(laptop, tmp_path / "other")
    expect(resume(laptop, tmp_path / "old") != 0 or (tmp_path / "old").read_bytes() == new, "it is a mix")


def test_a_viewer_gets_a_files_end_after_an_update_and_a_download_in_pieces_does_not(camp):
    def read(reader, *spans):
        return [get(laptop, "/maps/latest", Range=f"bytes={it}", User_Agent=reader)[0] for it in spans]

    folder, source, laptop = camp()
    start, end = "0-999", "599000-599999"
    assert read("zip", end, start) + read("map", start) + read("pieces", start) == [206] * 4
    update(folder, source, laptop)
    assert read("zip", end, start, end) + read("map", start, end) == [206] * 5
    assert read("pieces", "1000-599999") == [412]


def test_a_file_that_an_update_has_left_alone_can_be_resumed(camp):
    folder, source, laptop = camp()
    _, whole = get(laptop, "/maps/latest")
    update(folder, source, laptop, "notes.txt", 18000)
    assert get(laptop, "/maps/latest", Range="bytes=100-") == (206, whole[100:])


def test_a_browser_shows_accents_and_keeps_to_its_ranges_across_an_update(camp, tmp_path):
    def add_pages(folder):
        for name in ["a.html", "a.md"]:
            (folder / name).write_text("a" * 2000 + " café", "utf-8")
        (folder / "latin.html").write_text('<meta charset="iso-8859-1">café au lait', "latin-1")

    def read(at):
        script = "return fetch('latest', {headers: {Range: arguments[0]}}).then(async (it) => (await it.blob()).size)"
        return browser.run(script, f"bytes={at}-{at + 99}")

    folder, source, laptop = camp(add=add_pages)
    with Browser(tmp_path / "browser") as browser:
        for name in ["a.md", "latin.html", "a.html"]:
            browser.open(f"http://127.0.0.1:{port_of(laptop)}/maps/{name}")
            assert "café" in browser.texts("body")[0]
        assert read(0) == read(1000) == 100
        update(folder, source, laptop, "notes.txt", 18000)
        assert read(5000) == 100


@pytest.mark.parametrize("mode", [0o644, 0o600])
def test_a_publisher_keeps_a_trial_from_its_readers(camp, mode):
    folder, source, laptop = camp()
    signed = (folder / "notes.txt").read_bytes()
    (folder / "notes.txt").write_bytes(b"u" * len(signed))
    (folder / "notes.txt").chmod(mode)
    source.publish(folder, "maps", "--to", laptop.folder.name)
    for machine in [source, laptop]:
        machine.wait_for("complete", version=2)
    (folder / "notes.txt").chmod(0o644)
    assert get(laptop, "/maps/notes.txt")[0] == (200 if mode == 0o644 else 404)
    assert get(source, "/maps/notes.txt") == (200, signed)
    source.stop()
    source.start(*SERVE).wait_for("complete", version=2)
    assert get(source, "/maps/notes.txt") == (200, signed)


def test_and_serves_a_version_that_the_trial_followed_at_once(camp):
    folder, source, laptop = camp()
    source.process.send_signal(signal.SIGSTOP)  # so that it never has the second version as its newest
    for text, options in [(b"for all", []), (b"a trial", ["--to", laptop.folder.name])]:
        (folder / "notes.txt").write_bytes(text)
        source.publish(folder, "maps", *options)
    source.process.send_signal(signal.SIGCONT)
    source.wait_for("complete", version=3)
    wait_until(lambda: get(source, "/maps/notes.txt") == (200, b"for all"), "the second version")


def test_a_publisher_serves_what_it_signed_while_it_edits_the_next_version(camp):
    folder, source, _ = camp()
    signed = {name: (200, (folder / name).read_bytes()) for name in ["notes.txt", "maps/north.bin"]}
    (folder / "notes.txt").write_text("a draft")
    (folder / "maps/north.bin").unlink()
    assert {name: get(source, f"/maps/{name}") for name in signed} == signed
    source.stop()
    source.start(*SERVE)

    def is_served():
        status, _ = get(source, "/maps/notes.txt")
        assert status in (200, 503)
        return status == 200

    wait_until(is_served, "the bundle to be served again")
    assert {name: get(source, f"/maps/{name}") for name in signed} == signed


def test_a_closed_output_folder_shuts_readers_out_and_tells_no_name(camp):
    _, _, laptop = camp()
    laptop.out.chmod(0o700)
    assert get(laptop, "/maps/notes.txt")[0] == get(laptop, "/maps/no-such-file")[0] == 403
    assert b"maps" not in get(laptop, "/")[1]
    laptop.out.chmod(0o755)
    assert get(laptop, "/maps/notes.txt")[0] == 200


def test_a_bundle_that_has_turned_private_is_not_served_while_that_version_is_awaited(camp):
    folder, source, laptop = camp()
    laptop.stop()
    laptop.start(*SERVE, "--down", "100kbit", peers=[source]).wait_for("complete")
    write_random(folder / "secret", 4 * LONG, seed=3).chmod(0o600)
    source.publish(folder, "maps")
    wait_until(lambda: get(laptop, "/maps/notes.txt")[0] == 404, "the refusal")
    assert not any(event["version"] == 2 for event in laptop.events("complete"))


def test_a_pause_stops_all_readers(camp):
    _, _, laptop = camp(LONG)

    def is_refused():
        try:
            return get(laptop, "/maps/notes.txt")[0] == 503
        except (ConnectionError, http.client.IncompleteRead):  # the pause has cut this reader off too
            return False

    with ask(laptop, "/maps/latest") as stalled:
        kestrel("pause", "--config", "/dev/null", "--state", laptop.state)
        wait_until(is_refused, "the refusal")
        with pytest.raises(http.client.IncompleteRead):
            stalled.read()
    kestrel("resume", "--config", "/dev/null", "--state", laptop.state)
    wait_until(lambda: get(laptop, "/maps/notes.txt")[0] == 200, "it to serve again")


@pytest.fixture
def gateway(fleet, lab, tmp_path):
    """Starts a server of 3 MB. Gives how much of that curl gets from an address on its LAN, and from one beyond."""
    server, visitor = lab.namespace(), lab.namespace()
    server.add_switch("lan", "192.168.7.1/24")
    visitor.plug(server, "lan", "192.168.7.2/24")
    server.ip("route add 203.0.113.0/24 via 192.168.7.2")
    visitor.ip("address add 203.0.113.2/24 dev eth0")
    machine = fleet.machine()
    machine.publish(write_random(tmp_path / "maps", 3_000_000))

    def start(*options):
        server.start(machine, "--serve-files", "0.0.0.0:8080", "--serve", "maps", *options).wait_for("complete")

    def fetch(source, *options):
        words = ["curl", "--silent", "--fail", "--noproxy", "*", "--interface", source, *options]
        command = [*visitor.enter, *words, "http://192.168.7.1:8080/maps"]
        return len(subprocess.run(command, capture_output=True, timeout=PATIENCE_S, check=False).stdout)

    return start, fetch


def test_readers_beyond_the_lan_spend_the_allowance(gateway):
    start, fetch = gateway
    start("--metered", "lan", "--allowance", "1MB/day")
    assert 500_000 < fetch("203.0.113.2") < 1_300_000
    assert fetch("203.0.113.2") == 0
    assert fetch("192.168.7.2") == 3_000_000


def test_readers_beyond_the_lan_obey_the_cap(gateway):
    start, fetch = gateway
    start("--up", "400kbit")
    assert fetch("203.0.113.2", "--range", "0-19999") == 20_000
    assert fetch("203.0.113.2", "--max-time", "2") < 500_000
    assert fetch("192.168.7.2") == 3_000_000


def test_a_providers_ipv6_prefix_is_part_of_a_private_lan(fleet, lab, tmp_path):
    server, visitor = lab.namespace(), lab.namespace()
    server.add_switch("lan", "192.168.7.1/24")
    visitor.plug(server, "lan", "192.168.7.2/24")
    server.ip("address add 2001:db8:7::1/64 dev lan nodad")
    visitor.ip("address add 2001:db8:7::2/64 dev eth0 nodad")
    machine = fleet.machine()
    machine.publish(write_random(tmp_path / "maps", 100))
    server.start(machine, "--serve-files", "8080", "--serve", "maps").wait_for("complete")
    options = ["--output", "/dev/null", "--write-out", "%{http_code}", "http://[2001:db8:7::1]:8080/maps"]
    assert curl(*options, under=visitor.enter) == b"200"
    server.ip("address del 192.168.7.1/24 dev lan")
    assert curl(*options, under=visitor.enter) == b"403"


@known_bug("a player that opens a file by an open range is taken for a download")
def test_a_player_that_has_seen_the_old_file_can_seek_in_the_new_one(camp):
    folder, source, laptop = camp()
    get(laptop, "/maps/latest", Range="bytes=0-")
    update(folder, source, laptop)
    assert get(laptop, "/maps/latest", Range="bytes=0-")[0] == 206
    expect(get(laptop, "/maps/latest", Range="bytes=5000-")[0] == 206, "its seek is refused")
