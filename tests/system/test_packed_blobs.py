"""`publish` keeps the blobs that it has compressed, so that the source need not compress them again."""

import subprocess

import pytest
from harness import KESTREL, kestrel, snapshot, wait_until
from test_snapshots import failing, publishing, signing


def write_records(folder, first=0):
    folder.mkdir(exist_ok=True)
    (folder / "stock.csv").write_text("".join(f"{n},blankets,{n * n % 977}\n" for n in range(first, first + 150_000)))
    return folder


def kept(office):
    """A running peer may remove a folder meanwhile."""
    command = ["find", office.state, "-path", "*packed/*"]
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout.splitlines()


def test_a_laptop_gets_the_signed_bytes_though_a_kept_blob_is_damaged(fleet, tmp_path):
    office = fleet.source(tree := write_records(tmp_path / "tree"))
    [damaged, _, *_] = kept(office)
    with open(damaged, "r+b") as file:
        file.write(b"wrong")
    laptop = fleet.machine().start(peers=[office])
    laptop.wait_for("complete")
    assert snapshot(laptop.out / "maps") == snapshot(tree)


@pytest.mark.parametrize("peer_runs", [False, True])
def test_they_go_with_the_next_version_and_with_a_withdrawal(fleet, tmp_path, peer_runs):
    office = fleet.source(write_records(tmp_path / "tree"))
    first = set(kept(office))
    if not peer_runs:
        office.stop()
    office.publish(write_records(tmp_path / "tree", first=7_000_000))
    wait_until(lambda: not first & set(kept(office)), "the first version's blobs to go")
    assert first and kept(office)
    kestrel(*signing(office, "withdraw", "maps"))
    assert kept(office) == []


def test_those_of_a_killed_command_go_at_the_next_start(fleet, tmp_path):
    office, tree = fleet.machine(), write_records(tmp_path / "tree")
    killed = [*failing(office, "fsync,fdatasync", "signal=KILL"), KESTREL, *publishing(office, tree)]
    assert subprocess.run(killed, capture_output=True, check=False).returncode != 0
    assert kept(office)
    office.start()
    assert kept(office) == []
