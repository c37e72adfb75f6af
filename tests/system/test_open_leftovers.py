"""What is left under withdrawn names and in closed folders. Most of these are open bugs."""

from contextlib import suppress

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


@known_bug("the user's own files prevent a go if over 1,000 have the names and sizes of withdrawn ones")
def test_own_files_with_only_the_names_and_sizes_of_withdrawn_ones_allow_a_go(fleet, tmp_path):
    count = 1001  # it passes with 1,000
    laptop = after_withdrawal(fleet, write_tiles(tmp_path / "v1", count, 0))
    write_tiles(tmp_path / "own", count, 10_000).rename(laptop.out / "maps")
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
