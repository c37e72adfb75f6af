"""Open bugs about the places that a version is served from. See the README's known issues."""

from harness import expect, known_bug, write_random


@known_bug("a version cannot be finished once its publisher has edited the files in place, if it has no snapshot")
def test_a_version_that_is_mostly_fetched_is_finished_though_its_folder_is_edited(fleet, tmp_path):
    records = write_random(tmp_path / "maps/records", 4_000_000)
    source = fleet.source(records.parent)
    next(source.state.glob("versions/*/snapshot")).unlink()  # as if there had been no room for it
    peer = fleet.machine().start("--down", "2mbit", peers=[source])
    peer.wait_for("progress", lambda event: event["saved_bytes"] > 2_200_000)
    peer.stop()
    write_random(records, 4_000_000, seed=2)
    source.publish(records.parent)
    first = peer.start(peers=[source]).wait_for("complete")
    expect(first["version"] == 1, "what had crossed the link was wasted")


@known_bug("a newer version can take over from one that is mostly fetched, if its news comes just as the peer starts")
def test_a_version_that_is_mostly_fetched_is_finished_however_late_its_ledger_is_read(make_fleet):
    for delay_ms in (300, 200, 400, 250, 350, 500, 150, 450, 700, 1000):  # the moment depends on the machine
        fleet = make_fleet()
        records = write_random(fleet.folder / "maps/records", 4_000_000)
        source = fleet.source(records.parent)
        peer = fleet.machine().start("--down", "2mbit", peers=[source])
        peer.wait_for("progress", lambda event: event["saved_bytes"] > 2_200_000)
        peer.stop()
        write_random(records, 4_000_000, seed=2)
        source.publish(records.parent)
        [ledger] = peer.state.glob("versions/*/ledger")
        late = ["-P", ledger, "-e", "trace=pread64", "-e", f"inject=pread64:delay_exit={delay_ms}ms:when=1"]
        peer.launch(["strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", *late, *peer.command(peers=[source])])
        expect(peer.wait_for("complete")["version"] == 1, "what had crossed the link was wasted")
        fleet.close()
