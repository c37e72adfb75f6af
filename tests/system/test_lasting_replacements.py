"""A key's replacement hides what may be a thief's for good, and nothing that the operator has vouched for."""

import shutil
import socket

import pytest
from harness import wait_until, write_random
from operating import enrol, event_of, gives_a_go, publish, run_on
from watching import own_cache  # noqa: F401


def replace(fleet, machine, *options, **more):
    recovery = fleet.key.with_name("recovery.key")
    return run_on(machine, "key", "replace", fleet.folder / "new.key", "--recovery", recovery, *options, **more)


@pytest.fixture
def hidden(fleet, tmp_path):
    """A laptop that is off, and has hidden a thief's version. Its state folder's backup is from before that."""
    office, laptop, thief = (enrol(fleet, name) for name in ("office", "laptop", "thief"))
    publish(thief, 1)
    laptop.start(peers=[thief.start()]).wait_for("complete")
    thief.kill()
    laptop.stop()
    shutil.copytree(laptop.state, tmp_path / "backup")
    replace(fleet, office.start())
    laptop.start(peers=[office]).wait_for("trust", replaced=1)
    wait_until(lambda: not (laptop.out / "maps").exists())
    laptop.stop()
    office.stop()
    return laptop


def stays_hidden(laptop):
    laptop.start()
    wait_until(lambda: laptop.events("complete") or "is untrusted" in laptop.log())
    return not laptop.events("complete") and not (laptop.out / "maps").exists()


def test_one_damaged_file_does_not_undo_it(hidden):
    [record] = hidden.state.glob("trust-????????")
    sound = record.read_bytes()
    record.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
    assert event_of(hidden, "key", "list")["replaced"]
    assert stays_hidden(hidden)
    wait_until(lambda: record.exists() and record.read_bytes() == sound)


@pytest.mark.parametrize("harm", ["flipped", "emptied", "deleted"])
def test_nor_does_the_loss_of_both_copies(hidden, harm):
    for record in hidden.state.glob("trust-*"):
        sound = record.read_bytes()
        record.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]) if harm == "flipped" else b"")
        if harm == "deleted":
            record.unlink()
    assert stays_hidden(hidden)


def test_nor_does_a_restored_state_folder(hidden, tmp_path):
    shutil.rmtree(hidden.state)
    shutil.copytree(tmp_path / "backup", hidden.state)
    assert stays_hidden(hidden)


def test_nor_does_an_import_into_that_folder(hidden, fleet, tmp_path):
    shutil.rmtree(hidden.state)
    shutil.copytree(tmp_path / "backup", hidden.state)
    thief = enrol(fleet, "other thief")
    publish(thief, 2, name="tools")
    run_on(thief, "export", tmp_path / "stick")
    run_on(hidden, "import", tmp_path / "stick", "--out", hidden.out, under=["sh", "-c", '"$@"; :', "-"])
    assert event_of(hidden, "key", "list")["replaced"]
    assert not (hidden.out / "tools").exists()
    assert not (hidden.out / "maps").exists()


def test_a_laptop_that_has_lost_its_state_keeps_the_new_keys_version(fleet):
    office, laptop, thief = (enrol(fleet, name) for name in ("office", "laptop", "thief"))
    publish(thief, 1, "--number", 9)
    laptop.start(peers=[office.start()]).wait_for_log("connected to the fleet")
    replace(fleet, office)
    office.fleet.key = fleet.folder / "new.key"
    honest = publish(office, 2).read_bytes()
    laptop.wait_for("complete")
    laptop.stop()
    office.stop()
    shutil.rmtree(laptop.state)
    laptop.start(peers=[thief.start()])
    wait_until(lambda: laptop.events("complete") or "has not heard of" in laptop.log())
    assert (laptop.out / "maps").read_bytes() == honest


def test_a_publisher_that_is_cut_off_says_so_and_replaces_no_key(fleet):
    office = fleet.machine("office").start()
    with socket.socket(type=socket.SOCK_DGRAM) as mute:
        mute.bind(("127.0.0.1", 0))
        options = ["--peer", f"127.0.0.1:{mute.getsockname()[1]}", "--timeout", "3s"]
        assert "Mend the link" in replace(fleet, office, *options, code=2).stderr
        assert event_of(office, "revoke", "ab" * 32, *options, code=1)["heard_by"] == 0
        fleet.machine("laptop").start(peers=[office]).wait_for_log("connected to the fleet")
        assert "Mend the link" in replace(fleet, office, *options, code=2).stderr
    assert not (fleet.folder / "new.key").exists()


@pytest.mark.parametrize("first_signer", ["office", "thief"])
def test_keep_covers_the_same_machines_earlier_version_that_a_laptop_uses(fleet, tmp_path, first_signer):
    office, box, laptop, successor = (enrol(fleet, name) for name in ("office", "box", "laptop", "successor"))
    box.start()
    office.start(peers=[box])
    first = office if first_signer == "office" else enrol(fleet, "thief").start(peers=[box])
    publish(first, 1)
    office.wait_for("complete")
    laptop.start("--down", "200kbit", peers=[box]).wait_for("complete")
    office.publish(write_random(tmp_path / "large", 20_000_000), "maps")
    box.wait_for("complete", version=2)
    laptop.wait_for("progress", version=2)
    office.stop()
    assert not gives_a_go(box, "--expect", 3)
    said = replace(fleet, successor, "--keep", "maps", "--peer", box.address).stdout
    assert ("maps v1 stays valid" in said) == (first_signer == "office")
    laptop.wait_for("trust", replaced=1)
    if first_signer == "thief":
        wait_until(lambda: not (laptop.out / "maps").exists())
    else:
        laptop.stop()
        assert (laptop.out / "maps").exists() and "untrusted" not in run_on(laptop, "status").stdout


def test_one_that_reaches_its_first_contact_only_by_tcp_replaces_it(fleet):
    hub, office = fleet.machine("hub").start("--listen-tcp", "127.0.0.1:0"), fleet.machine("office")
    publish(office, 1)
    with socket.socket(type=socket.SOCK_DGRAM) as mute:
        mute.bind(("127.0.0.1", 0))
        contact = f"127.0.0.1:{mute.getsockname()[1]}"
        office.start("--stream", f"https://{hub.wait_for('listening')['tcp_address']}/kestrel", peers=[contact])
        hub.wait_for("complete")
        replace(fleet, office, "--peer", contact, "--timeout", "5s")
    hub.wait_for("trust", replaced=1)
