"""What an earlier release installed on exFAT or NTFS opens whole, with nothing fetched and nothing copied."""

import itertools
import shutil
import tarfile
from contextlib import contextmanager

import pytest
from cards import like_the_service, name_of
from databases import HELD, commit_and_die, content, make_database, program, rows_under
from harness import wait_until, write_random
from mounted import run
from stored_cards import DRIVES, HOMES, laptop_with_card
from stored_state import STATES, fleet_in
from trees import files_under

RELEASES = sorted(path.name.removesuffix("-cards.tar.xz") for path in STATES.glob("*-cards.tar.xz"))
LATEST = "0.3.1+5a6e004d"


@contextmanager
def restored(release=LATEST, kind="exfat"):
    with fleet_in(HOMES / f"{release}-{kind}") as fleet:
        with tarfile.open(STATES / f"{release}-cards.tar.xz") as stored:
            own = [member for member in stored if member.name.startswith(fleet.folder.name + "/")]
            stored.extractall(HOMES / "unpacked", own)
        unpacked = HOMES / "unpacked" / fleet.folder.name
        (unpacked / "image").rename(fleet.folder / "image")
        with laptop_with_card(fleet, kind) as laptop:
            shutil.copytree(unpacked, fleet.folder, symlinks=True, dirs_exist_ok=True)
            shutil.rmtree(unpacked)
            yield laptop


def check_both_are_whole(laptop):
    for name in ("maps", "notes"):
        path = laptop.wait_for("complete", name=name)["path"]
        assert path == str(name_of(laptop, name))
        assert content(name_of(laptop, name)) == content(laptop.fleet.folder / "signed" / name)
    assert not laptop.events("discarded")
    laptop.verify()


@pytest.mark.parametrize("kind", DRIVES)
@pytest.mark.parametrize("release", RELEASES)
def test_both_bundles_are_complete_with_no_contact_and_take_an_update(release, kind):
    with restored(release, kind) as laptop:
        laptop.verify()
        check_both_are_whole(laptop.start())
        assert (laptop.out / "maps").exists() == (kind == "ntfs")
        laptop.stop()
        source, maps = laptop.fleet.machine(), write_random(laptop.fleet.folder / "signed/maps/new", 100).parent
        source.publish(maps, "maps", "--number", 4)
        laptop.start(peers=[source.start()]).wait_for("complete", version=4)
        assert content(name_of(laptop)) == content(maps)
        laptop.verify()


def copies(laptop):
    return sorted(path.name for path in files_under(laptop.out) if path.name in ("roads", "notes"))


def test_the_card_needs_no_room_for_a_second_copy():
    with restored() as laptop:
        before = copies(laptop)
        check_both_are_whole(laptop.start())
        assert copies(laptop) == before


def test_also_if_the_peer_is_killed_after_any_change_of_a_name(barrier):
    for skip in itertools.count():
        with restored() as laptop, barrier.after("rename symlink mkdir", "*/maps*", skip) as stop:
            before = copies(laptop)
            laptop.start(env=barrier.env())
            wait_until(lambda laptop=laptop, stop=stop: stop.arrivals or len(laptop.events("complete")) == 2)
            laptop.kill()
            check_both_are_whole(laptop.start())
            assert copies(laptop) == before
            if not stop.arrivals:
                break
    assert skip > 4


def test_a_database_stays_where_it_is_while_a_program_has_it_open_and_its_log_then_follows():
    with restored() as laptop:
        with program(laptop.out / "notes") as writer:
            laptop.start().wait_for("complete", name="notes")
            writer("mine")
            laptop.stop()
        commit_and_die(laptop.out / "notes", "more")
        source = laptop.fleet.source(laptop.fleet.folder / "signed/notes", name="other")
        source.publish(laptop.fleet.folder / "signed/notes", "notes", "--number", 2)
        with program(laptop.out / "notes", "ro"):
            laptop.start(peers=[source]).wait_for_log(HELD)
        laptop.wait_for("complete", name="notes", version=2)
        laptop.stop()
        assert rows_under(laptop.out) == {"mine", "more"}
        assert not list(laptop.out.glob("notes*"))


@pytest.mark.parametrize("dates", ["--preserve=timestamps", "--no-preserve=timestamps"])
@pytest.mark.parametrize("release", RELEASES)
def test_a_backup_does_not_pass_for_a_later_version_that_only_removed_a_file(release, dates):
    with restored(release) as laptop:
        shutil.rmtree(name_of(laptop).resolve())
        run("cp", "-r", dates, laptop.out.with_name("backup"), laptop.out / "maps")
        laptop.verify(code=1)
        laptop.start().wait_for("complete", name="maps", version=3)
        assert [path.name for path in name_of(laptop).iterdir()] == ["roads"]


def links_to(laptop, name):
    return wait_until(lambda: (link := laptop.state / "links" / name).exists() and link, f"the link to {name}")


def test_a_bundle_that_is_left_out_gets_its_link_too():
    with restored() as laptop:
        laptop.start("--only", "notes")
        assert content(links_to(laptop, "maps")) == content(laptop.fleet.folder / "signed/maps")


def test_a_card_that_the_earlier_release_has_updated_since_the_upgrade_keeps_its_version(tmp_path):
    with restored() as laptop:
        updated = shutil.copytree(laptop.out, tmp_path / "updated")
        for folder in (laptop.out, laptop.state):
            shutil.rmtree(folder)
        source = laptop.fleet.source(write_random(tmp_path / "first/roads", 100).parent)
        laptop.start(peers=[source]).wait_for("complete")
        laptop.stop()
        shutil.copytree(updated / "maps", laptop.out / "maps")
        shutil.copy(updated / ".kestrel/_shown.maps@", laptop.out / ".kestrel")
        laptop.verify(code=1)
        laptop.start(peers=[source]).wait_for_log("the output folder has version 3")
        wait_until(lambda: content(links_to(laptop, "maps")) == content(updated / "maps"), "version 3")


def test_the_first_update_of_a_database_waits_for_no_restart_of_the_machine():
    with restored() as laptop:
        source, notes = laptop.fleet.machine(), make_database(laptop.fleet.folder / "later/notes", 2, "delete")
        like_the_service(laptop).start(peers=[source.start()]).wait_for("complete", name="notes")
        source.publish(notes, "notes", "--number", 2)
        laptop.wait_for("complete", name="notes", version=2)


def test_on_ntfs_the_first_update_does_not_move_the_name_away(barrier):
    with restored(kind="ntfs") as laptop:
        source, maps = laptop.fleet.machine(), write_random(laptop.fleet.folder / "signed/maps/new", 100).parent
        laptop.start(peers=[source.start()], env=barrier.env()).wait_for("complete", name="maps")
        with barrier.after("rename unlink", laptop.out / "maps") as change:
            source.publish(maps, "maps", "--number", 4)
            change.wait()
            assert (laptop.out / "maps/roads").exists()
        laptop.wait_for("complete", version=4)
