"""A machine answers for the copy that its programs read, wherever it serves the version from."""

import json

from harness import wait_until, write_random, write_tree
from test_fleet import get


def overwrite(path, text=b"not what was signed"):
    path.chmod(0o644)
    with path.open("r+b") as file:
        file.write(text)


def verified_in_fleet(machine, name):
    """The versions that the fleet's view calls verified on the machine of that name."""
    view = json.loads(get(machine, "fleet.json"))
    rows = [peer for peer in view["peers"] if peer["name"] == name]
    return [bundle["version"] for row in rows for bundle in row["bundles"] if bundle["verified"]]


def test_the_installed_version_is_watched_while_a_newer_one_cannot_be_had(fleet, tmp_path):
    source = fleet.source(write_tree(tmp_path / "v1"))
    peer = fleet.machine().start("--name", "laptop", "--down", "8mbit", "--http", "0", peers=[source])
    peer.wait_for("complete")
    write_random(write_tree(tmp_path / "v2") / "more", 100_000_000, 5)
    source.publish(tmp_path / "v2")
    peer.wait_for("progress", version=2)
    source.stop()
    wait_until(lambda: verified_in_fleet(peer, "laptop") == [1])

    notes = peer.out / "maps/notes.txt"
    signed = notes.read_bytes()
    overwrite(notes)
    wait_until(lambda: str(notes) in (peer.status()[0]["modified"] or ""), "status to name the file")
    peer.wait_for_log(str(notes))
    wait_until(lambda: verified_in_fleet(peer, "laptop") == [])

    overwrite(notes, signed)
    wait_until(lambda: not peer.status()[0]["modified"], "the copy to count again")
    wait_until(lambda: verified_in_fleet(peer, "laptop") == [1])
