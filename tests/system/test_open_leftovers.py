"""What is left under withdrawn names and in closed folders. Most of these are open bugs."""

import shutil
from contextlib import suppress

import pytest
from harness import expect, known_bug, wait_until, write_random
from test_access import site  # noqa: F401
from test_versions import withdraw

# ruff: noqa: F811


def after_withdrawal(fleet, files):
    source = fleet.source(files)
    laptop = fleet.machine().start(peers=[source])
    laptop.wait_for("complete")
    withdraw(source)
    laptop.wait_for("withdrawn")
    wait_until(lambda: not list(laptop.out.glob(".kestrel/maps@*")), "the withdrawn files to go")
    return laptop


def write_tiles(top, count, seed):
    for number in range(count):
        write_random(top / f"tile{number:04}", 100, seed + number)
    return top


@pytest.mark.parametrize("shared", [None, "tile0000", "tile1250", "tile2499"])
def test_many_own_files_with_withdrawn_names_and_sizes_allow_a_go_unless_one_is_withdrawn(fleet, tmp_path, shared):
    count = 2500  # more than a brief look compares
    laptop = after_withdrawal(fleet, write_tiles(tmp_path / "v1", count, 0))
    own = write_tiles(tmp_path / "own", count, 10_000)
    if shared:
        shutil.copy(tmp_path / "v1" / shared, own)
    own = own.rename(laptop.out / "maps")
    if shared:
        laptop.wait_for_log("may hold files")
        wait_until(lambda: not laptop.status()[0]["complete"], "the go to end")
        assert len(laptop.events("withdrawn")) == 1
    else:
        laptop.wait_for_log("is being compared")
        wait_until(lambda: len(laptop.events("withdrawn")) == 2, "the comparison to end")
        wait_until(lambda: laptop.status()[0]["complete"], "the go")
        laptop.verify()
    assert len(list(own.iterdir())) == count


@known_bug("one in 65,536 own files with a withdrawn file's name and size passes for it, and prevents a go")
def test_an_own_file_with_the_short_check_of_a_withdrawn_one_allows_a_go(fleet, tmp_path):
    for top, text in ((tmp_path / "v1", "00000000"), (tmp_path / "own", "00029634")):  # their checks are equal
        write_random(top / "other", 100, text)
        (top / "number").write_text(text)
    laptop = after_withdrawal(fleet, tmp_path / "v1")
    (tmp_path / "own").rename(laptop.out / "maps")
    with suppress(AssertionError):
        laptop.wait_for_log("may hold files")
    expect("may hold files" not in laptop.log(), "there is no go")


def test_an_own_tree_that_shares_a_quarter_of_its_files_stays(fleet, tmp_path):
    camps = 1001  # more than the peer compares
    for top, size in ((tmp_path / "v1", 100), (tmp_path / "own", 200)):
        top.mkdir()
        for camp in range(camps):
            (top / f"{camp:04}.licence").write_text("CC-BY 4.0\n")
            for kind in "abc":
                write_random(top / f"{camp:04}.{kind}", size, f"{camp} {kind} {size}")
    laptop = after_withdrawal(fleet, tmp_path / "v1")
    own = (tmp_path / "own").rename(laptop.out / "maps")
    wait_until(lambda: "may hold files" in laptop.log() or not own.exists())
    assert own.exists()


@known_bug("a folder that was opened again stays closed if the state folder is lost before the peer has looked")
def test_a_folder_that_was_opened_again_stays_open_when_the_state_is_lost(site):
    site.start().publish()
    site.change_and_be_seen("chmod", "750", site.top / "patients")
    site.peer.stop()
    (site.top / "patients").chmod(0o755)
    site.lose_state().peer.wait_for("complete")
    site.publish()
    expect(site.can_read("patients/list"), "it has been closed again")


@known_bug("a withdrawn copy of over 1,333 small files stays if it comes back without dates and with an edit")
def test_a_large_withdrawn_copy_with_one_edit_goes(fleet, tmp_path):
    for top in ("v1", "backup"):
        write_tiles(tmp_path / top, 1400, 0)
    laptop = after_withdrawal(fleet, tmp_path / "v1")
    write_random(tmp_path / "backup/tile0000", 100, "edit")
    back = (tmp_path / "backup").rename(laptop.out / "maps")
    wait_until(lambda: "may hold files" in laptop.log() or not back.exists())
    expect(not back.exists(), "the withdrawn files stay")
