"""What earlier releases wrote is opened whole, and what later ones wrote is refused and left alone."""

import re

import pytest
from harness import events_in, kestrel, snapshot, wait_until, write_random
from operating import id_of
from stored_state import HOME, STATES, UNFINISHED_BYTES, edition, fleet_at_home, restore, sign, wait_for_both
from trees import kept

SYMBOL_BYTES_MIN = 1100


def releases(kind):
    """Those of which states/ has an archive of this kind."""
    found = (re.fullmatch(rf"([^-]+){kind}\.tar\.gz", path.name) for path in sorted(STATES.iterdir()))
    return [match[1] for match in found if match]


@pytest.mark.parametrize("release", releases(""))
def test_a_stored_state_folder_is_opened_whole_and_finished(release, tmp_path):
    with fleet_at_home() as (fleet, publisher, peer):
        restore(STATES / f"{release}.tar.gz")
        identity = id_of(peer)
        finished, unfinished = peer.status()
        assert (finished["complete"], unfinished["complete"]) == (True, False)
        assert 0 < unfinished["decoded_bytes"] < unfinished["saved_bytes"] - 30_000
        peer.verify("--name", "finished")

        publisher.start().wait_for("complete", name="unfinished")
        wait_for_both(publisher)  # only the roster knows of the peer
        hook = f'echo "$KESTREL_NAME" >> {tmp_path}/hooks'
        assert peer.start("--on-complete", hook, "--exit-when-complete", peers=[publisher]).wait_for_exit() == 0

        assert not peer.events("discarded") + publisher.events("discarded")
        assert not kept(peer)
        assert not any(event["packets_received"] for event in peer.events("progress") if event["name"] == "finished")
        assert snapshot(peer.out / "finished") == snapshot(HOME / "files/finished")
        assert snapshot(peer.out / "unfinished") == snapshot(HOME / "files/unfinished")
        progress = [event for event in peer.events("progress") if event["name"] == "unfinished"]
        assert min(event["saved_bytes"] for event in progress) >= unfinished["saved_bytes"]
        fetched_bytes = progress[-1]["packets_innovative"] * SYMBOL_BYTES_MIN
        assert fetched_bytes <= UNFINISHED_BYTES - unfinished["saved_bytes"], "the saved packets were not used"
        # The record of 0.1.0 does not say whether the command succeeded.
        again = ["finished"] if release == "0.1.0" else []
        assert sorted((tmp_path / "hooks").read_text().split()) == [*again, "unfinished"]
        assert id_of(peer) == identity
        for machine in (peer, publisher):  # by this, every earlier release refuses the folder
            assert b"KSR\x03" not in (machine.state / "identity").read_bytes()
            assert (machine.state / "identity").read_bytes().startswith(b"KSR\x04")

        newcomer = fleet.machine()
        kestrel("import", HOME / "stick", *newcomer.places)
        assert snapshot(newcomer.out / "finished") == snapshot(HOME / "files/finished")

        with (HOME / "files/unfinished").open("r+b") as file:
            file.write(b"edit")
        published = publisher.publish(HOME / "files/unfinished", "unfinished")
        assert published["version"] == 2
        assert 0 < published["new_bytes"] < 30_000, "the publisher's memo of chunks was not used"


@pytest.mark.parametrize("release", releases("-history"))
def test_a_stored_revocation_replaced_key_withdrawal_and_trial_all_hold(release):
    with fleet_at_home() as (fleet, office, peer):
        tester, lost, newcomer = (fleet.machine(name) for name in ("tester", "lost", "newcomer"))
        for_all, on_trial = snapshot(edition(2)), snapshot(edition(3))
        restore(STATES / f"{release}-history.tar.gz")
        office.start()
        for laptop, files in ((peer, for_all), (tester, on_trial)):
            laptop.verify()
            laptop.start(peers=[office]).wait_for("complete", name="maps")
            assert snapshot(laptop.out / "maps") == files
            assert not any(event["packets_received"] for event in laptop.events("progress"))
        view = events_in(kestrel("fleet", *office.places[:6], "--expect", 3, "--wait", "--json").stdout)[-1]
        assert [machine["name"] for machine in view["revoked"]] == ["lost"]
        lost.launch(
            [lost.folder / "fleet.toml" if it == str(fleet.file) else it for it in lost.command(peers=[office])]
        )
        lost.wait_for_log("revoked")
        refusal = kestrel("promote", "maps", "--key", fleet.key.with_name("old.key"), *office.places[:6], code=2)
        assert "replaced" in refusal.stderr

        kestrel("import", HOME / "stick", *newcomer.places, "--name", "newcomer")
        assert snapshot(newcomer.out / "maps") == for_all
        sign(office, "promote", "maps")
        peer.wait_for("complete", name="maps", version=3)
        assert snapshot(peer.out / "maps") == on_trial
        sign(office, "rollback", "maps")
        for laptop in (peer, tester):
            laptop.wait_for("complete", name="maps", version=4)
            assert snapshot(laptop.out / "maps") == for_all
            assert not laptop.events("discarded")
            assert not (laptop.out / "forms").exists()
        assert [path.read_text() for path in peer.out.glob("_versions/maps/*/maps/mine")] == ["a note"]
        assert not (lost.out / "maps").exists()


def caps_of(machine):
    [limit] = events_in(kestrel("limit", "--config", "/dev/null", "--state", machine.state, "--json").stdout)
    return limit["up_cap_bits_per_second"], limit["down_cap_bits_per_second"]


@pytest.mark.parametrize("release", releases("-settings"))
def test_stored_settings_hold_reach_a_newcomer_and_give_way_to_later_ones(release):
    with fleet_at_home() as (fleet, office, peer):
        restore(STATES / f"{release}-settings.tar.gz")
        peer.verify()
        peer.start("--site", "north").wait_for("complete")
        assert caps_of(peer) == (7e6, 2e6)
        peer.stop()
        peer.start("--site", "north", peers=[office.start()])
        newcomer = fleet.machine().start("--site", "north", peers=[office])
        newcomer.wait_for("complete", name="maps")
        wait_until(lambda: caps_of(newcomer) == (8e6, 2e6), "the site's caps")
        assert caps_of(office)[0] == 9e6
        by_stick = fleet.machine()
        kestrel("import", HOME / "stick", *by_stick.places, "--site", "north")
        for laptop in (peer, by_stick):
            assert (laptop.out / "maps").exists()
            assert not (laptop.out / "forms").exists()

        sign(office, "set", "--site", "north", "down=3mbit")
        wait_until(lambda: caps_of(peer) == (7e6, 3e6), "the later setting")
        sign(office, "set", "--site", "north", "only=")
        peer.wait_for("complete", name="forms")


@pytest.mark.parametrize("record", ["identity", "versions/*/ledger"])
def test_a_later_releases_state_folder_is_refused_and_left_alone(fleet, tmp_path, record):
    file = write_random(tmp_path / "maps", 1000)
    machine = fleet.source(file)
    kestrel("export", tmp_path / "stick", *machine.places[:6])
    machine.stop()
    path = next(machine.state.glob(record))
    path.write_bytes(path.read_bytes().replace(b"KSR\x04", b"KSR\x05"))
    before = snapshot(machine.folder)

    for command in [
        ["run", "--listen", "127.0.0.1:0", *machine.places],
        ["verify", *machine.places],
        ["import", tmp_path / "stick", *machine.places],
        ["export", tmp_path / "stick", *machine.places[:6]],
        ["publish", file, "--name", "maps", *machine.places[:6]],
        ["status", "--config", "/dev/null", "--state", machine.state],
    ]:
        assert "has format 5, and this program reads 4: upgrade it" in kestrel(*command, code=2).stderr
        assert snapshot(machine.folder) == before


@pytest.mark.parametrize(
    ("offset", "cause"), [(4, "has format 4"), (9, "needs a later release")], ids=["the export", "its signed head"]
)
def test_a_later_releases_export_is_refused(offset, cause):
    """Only an export of format 1 has its head in the clear, where a test can change it."""
    with fleet_at_home() as (fleet, _, _):
        restore(STATES / "0.1.0.tar.gz")
        path = next(HOME.glob("stick/*/head"))
        label = bytearray(path.read_bytes())
        label[offset] = 4
        path.write_bytes(label)
        refusal = kestrel("import", HOME / "stick", *fleet.machine().places, code=2).stderr
        assert cause in refusal
        assert "upgrade" in refusal
