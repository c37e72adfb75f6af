"""The peer deletes, changes and names files only on proof."""

import ctypes
import itertools
import os
import re
import stat
import subprocess

import pytest
from harness import events_in, snapshot, wait_until, write_random
from trees import replaced
from work import kept_files, wait_for_kept


def with_same_short_check(signed):
    """Other bytes of the same length, which the index's 16-bit check cannot tell from these."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.argtypes, xxh3.restype = [ctypes.c_char_p, ctypes.c_size_t], ctypes.c_uint16
    wanted = xxh3(signed, len(signed))
    others = (b"%0*d" % (len(signed), number) for number in itertools.count())
    return next(other for other in others if xxh3(other, len(other)) == wanted)


def edit_keeping_date(path, content):
    before = path.stat()
    path.chmod(0o644)
    with path.open("r+b") as file:
        file.write(content)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def test_a_change_that_the_short_check_misses_is_listed_named_and_kept(fleet, tmp_path):
    for seed, name in enumerate("abc"):
        write_random(tmp_path / "files" / name, 30, seed)
    source = fleet.source(tmp_path / "files")
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    peer.stop()
    edits = {"a": with_same_short_check((tmp_path / "files/a").read_bytes()), "b": b"b" * 30}
    for name, content in edits.items():
        edit_keeping_date(peer.out / "maps" / name, content)
    named = events_in(peer.verify("--json", code=1).stdout, "mismatch")
    assert [os.path.basename(event["path"]) for event in named] == ["a", "b"]

    peer.start(peers=[source]).wait_for("complete")
    wait_until(lambda: {path.name: path.read_bytes() for path in kept_files(peer)} == edits, "both edits")

    source.stop()
    for name, content in edits.items():
        (tmp_path / "files" / name).write_bytes(content)
    assert source.publish(tmp_path / "files")["changed"] == ["a", "b"]


@pytest.mark.parametrize("how", [["ln", "-s"], ["cp", "-al"]])
def test_published_files_that_the_output_folder_links_to_keep_their_modes(fleet, tmp_path, how):
    published = write_random(tmp_path / "files/tiles", 100_000)
    published.chmod(0o644)
    os.utime(published, (1_600_000_000, 1_600_000_000))  # an even second, as from an archive
    machine = fleet.machine()
    machine.out.mkdir()
    subprocess.run([*how, published.parent, machine.out / "maps"], check=True)
    machine.publish(published.parent)
    machine.start().wait_for("complete", path=str(machine.out / "maps"))
    assert snapshot(machine.out / "maps") == snapshot(published.parent)
    assert stat.S_IMODE(published.stat().st_mode) == 0o644
    assert not published.samefile(machine.out / "maps/tiles")


def test_a_file_that_is_saved_in_the_old_folder_long_after_an_update_is_listed(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "v1/tiles", 100_000).parent)
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    (peer.out / "maps/early").write_text("before")
    source.publish(write_random(tmp_path / "v2/tiles", 100_000, seed=2).parent)
    peer.wait_for_log('early" was added')  # so the old tree has been looked through
    [old] = replaced(peer)
    (old / "late").write_text("after")
    peer.wait_for_log('late" was added')
    assert wait_for_kept(peer, "late").read_text() == "after"


def test_a_versions_folder_that_has_long_had_no_ledger_is_removed(fleet):
    peer = fleet.machine()
    old, young = (write_random(peer.state / "versions" / (digit * 64) / "pages", 100).parent for digit in "12")
    os.utime(old, (1_600_000_000, 1_600_000_000))
    peer.start()
    assert list(old.parent.iterdir()) == [young], "which may be a publication that is under way"


@pytest.mark.parametrize(("call", "path"), [("rename", "_versions/maps/*/maps"), ("symlink", "maps")])
def test_a_write_with_its_date_put_back_while_a_lone_file_is_installed_is_noticed(fleet, barrier, tmp_path, call, path):
    source, peer = fleet.source(write_random(tmp_path / "tiles", 100_000)), fleet.machine()
    with barrier.after(call, peer.out / path) as stop:
        peer.start(peers=[source], env=barrier.env())
        stop.wait()
        [file] = peer.out.glob("_versions/maps/*/maps")
        before = file.stat()
        try:
            opened = os.open(file, os.O_WRONLY | os.O_NONBLOCK)
        except BlockingIOError:  # a lease keeps it waiting until the peer has looked at the file's times
            stop.release()
            opened = os.open(file, os.O_WRONLY)
        os.write(opened, b"wrong")
        os.close(opened)
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert len(peer.wait_for("discarded")["content_hash"]) == 64


def test_a_publishers_peer_makes_the_record_that_an_earlier_release_did_not_keep(fleet, tmp_path):
    first, second = (write_random(tmp_path / "files" / name, 30, seed=name) for name in "ab")
    office = fleet.machine()
    office.publish(tmp_path / "files")
    [record] = office.state.glob("versions/*/slices")
    record.unlink()
    office.start().wait_for("complete")
    office.stop()
    first.write_bytes(with_same_short_check(first.read_bytes()))
    second.write_bytes(b"b" * 30)
    assert office.publish(tmp_path / "files")["changed"] == ["a", "b"]


@pytest.mark.parametrize("has_hashes", [False, True])
def test_files_that_nothing_can_clear_are_named_as_such(fleet, tmp_path, has_hashes):
    """Earlier releases kept no record `slices`."""
    first, second, _ = (write_random(tmp_path / "files" / name, 30, seed=name) for name in "abc")
    office = fleet.machine()
    office.publish(tmp_path / "files")
    if not has_hashes:
        [record] = office.state.glob("versions/*/slices")
        record.unlink()
    first.write_bytes(with_same_short_check(first.read_bytes()))
    second.write_bytes(b"b" * 30)
    certain, unsure = (["a", "b"], []) if has_hashes else (["b"], ["a", "c"])

    output = office.verify("--json", code=1).stdout
    assert [os.path.basename(event["path"]) for event in events_in(output, "mismatch")] == certain
    [verdict] = events_in(output, "verdict")
    assert re.findall(r'/files/(\w)"', verdict["problem"]) == unsure
    published = office.publish(tmp_path / "files")
    assert (published["changed"], published["maybe_changed"]) == (certain, unsure)
