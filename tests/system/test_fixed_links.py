"""On a drive that cannot exchange two names, programs use a link that is never replaced, and no tree ever moves."""

import os
import shutil
import threading
from pathlib import Path

import pytest
from cards import like_the_service, name_of, pass_a_restart
from databases import Site, commit_and_die, rows_under
from harness import kestrel, snapshot, wait_until, write_random
from mounted import mounted
from work import WORK, holders, wait_for_no_go, withdraw

DRIVES = ["exfat", "ntfs"]


@pytest.fixture
def laptop(fleet, tmp_path, kind):
    machine = fleet.machine()
    machine.out = tmp_path / "drive/out"
    with mounted(kind, machine.out.parent):
        yield machine
        if machine.process:
            machine.kill()


def name_on(laptop, kind):
    return laptop.out / "maps" if kind == "ntfs" else laptop.state / "links/maps"


@pytest.mark.parametrize("kind", DRIVES)
@pytest.mark.parametrize("lone", [False, True])
def test_a_reader_always_finds_one_whole_version(fleet, laptop, tmp_path, kind, lone):
    versions = [write_random(tmp_path / f"{number}/file", 1001, seed=number) for number in range(1, 9)]
    source = fleet.source(versions[0] if lone else versions[0].parent)
    name = Path(laptop.start(peers=[source]).wait_for("complete")["path"])
    (laptop.out / "notes").write_bytes(WORK)
    link, seen, done = name.lstat(), set(), threading.Event()

    def read():
        while not done.is_set():
            try:
                seen.add(os.readlink(name) and os.stat(name if lone else name / "file").st_size)
            except OSError as error:
                seen.add(error.strerror)

    (reader := threading.Thread(target=read)).start()
    try:
        for number, file in enumerate(versions[1:], 2):
            source.publish(file if lone else file.parent, "maps", "--allow-shrink")
            laptop.wait_for("complete", version=number)
            assert (name if lone else name / "file").read_bytes() == file.read_bytes()
    finally:
        done.set()
        reader.join()
    assert seen == {1001}
    assert (name, name.lstat().st_ino) == (name_on(laptop, kind), link.st_ino)
    assert laptop.status()[0]["path"] == str(name)


@pytest.mark.parametrize("kind", DRIVES)
@pytest.mark.parametrize("version", [1, 2])
def test_a_file_that_takes_the_name_before_any_call_of_a_switch_is_kept(
    fleet, barrier, laptop, tmp_path, kind, version
):
    """It is moved there from another folder, which leaves no draft to warn the peer."""
    source, name = fleet.source(write_random(tmp_path / "v1", 1000)), name_on(laptop, kind)
    if version == 2:
        laptop.start(peers=[source], env=barrier.env()).wait_for("complete")
    calls = ("symlink", name) if version == 1 else ("rename", laptop.state / "links/*")
    with barrier.before(*calls) as switching:
        if version == 1:
            laptop.start(peers=[source], env=barrier.env())
        else:
            source.publish(write_random(tmp_path / "v2", 1000, seed=2))
        switching.wait()
        (draft := name.parent.with_name("mine")).write_bytes(WORK)
        draft.replace(name)
    if kind == "exfat":  # the peer moves nothing that lies outside the output folder
        wait_until(lambda: "move it away" in (laptop.status()[0]["problem"] or ""), "status to name it")
        laptop.verify(code=1)
        assert name.read_bytes() == WORK
        shutil.move(name, laptop.out / "mine")
    laptop.wait_for("complete", version=version)
    laptop.stop()
    assert name.read_bytes() == (tmp_path / f"v{version}").read_bytes()
    assert holders(laptop.out)


@pytest.mark.parametrize("kind", ["exfat"])
def test_what_appears_in_the_output_folder_under_the_bundles_name_is_moved_away_and_kept(fleet, laptop, tmp_path):
    """Programs that still use that path must find nothing, rather than files that the peer does not keep up."""
    laptop.start(peers=[fleet.source(write_random(tmp_path / "v1", 1000))]).wait_for("complete")
    laptop.stop()
    (laptop.out / "maps").write_bytes(WORK)
    laptop.verify(code=1)
    laptop.start().wait_for("complete")
    assert not (laptop.out / "maps").exists()
    assert holders(laptop.out / "_versions")


@pytest.mark.parametrize("kind", DRIVES)
@pytest.mark.parametrize("removed", ["the link", "all links"])
def test_a_link_that_has_gone_is_missed_and_made_again(fleet, laptop, tmp_path, kind, removed):
    signed = write_random(tmp_path / "v1", 1000)
    laptop.start(peers=[fleet.source(signed)]).wait_for("complete")
    laptop.stop()
    name_on(laptop, kind).unlink() if removed == "the link" else shutil.rmtree(laptop.state / "links")
    laptop.verify(code=1)
    laptop.start().wait_for("complete")
    assert name_on(laptop, kind).read_bytes() == signed.read_bytes()


@pytest.mark.parametrize("kind", ["exfat"])
def test_the_links_go_where_they_are_asked_for_and_the_former_ones_then_lead_nowhere(fleet, laptop, tmp_path):
    signed = write_random(tmp_path / "v1", 1000)
    hook = ["--on-complete", f'cp "$KESTREL_PATH" {tmp_path}/given']
    laptop.start(*hook, peers=[fleet.source(signed)]).wait_for("hook", exit_code=0)
    laptop.stop()
    assert laptop.start("--links", tmp_path / "bundles").wait_for("complete")["path"] == str(tmp_path / "bundles/maps")
    assert (tmp_path / "bundles/maps").read_bytes() == (tmp_path / "given").read_bytes() == signed.read_bytes()
    assert not (laptop.state / "links/maps").exists()
    laptop.verify()


@pytest.mark.parametrize("kind", ["exfat"])
def test_a_state_folder_on_the_card_needs_another_place_for_them(fleet, laptop, tmp_path):
    laptop.state = laptop.out.with_name("state")
    laptop.start(peers=[fleet.source(write_random(tmp_path / "v1", 1000))]).wait_for_log("give --links")
    assert not laptop.events("complete")
    laptop.stop()
    laptop.start("--links", tmp_path / "bundles").wait_for("complete")


@pytest.mark.parametrize("kind", DRIVES)
def test_a_stick_installs_there_too(fleet, laptop, tmp_path, kind):
    source = fleet.source(signed := write_random(tmp_path / "v1", 1000))
    kestrel("export", tmp_path / "stick", *source.places[:6])
    kestrel("import", tmp_path / "stick", *laptop.places, "--links", tmp_path / "bundles")
    name = laptop.out / "maps" if kind == "ntfs" else tmp_path / "bundles/maps"
    assert name.read_bytes() == signed.read_bytes()


@pytest.mark.parametrize("kind", DRIVES)
def test_a_copy_of_the_output_folder_on_an_ordinary_drive_gets_the_ordinary_link(fleet, laptop, tmp_path):
    tree = write_random(tmp_path / "tree/roads", 1000).parent
    laptop.start(peers=[fleet.source(tree)]).wait_for("complete")
    laptop.stop()
    laptop.out = shutil.copytree(laptop.out, tmp_path / "copy", symlinks=True)
    (next(laptop.out.glob("_versions/maps/*/maps/roads"))).chmod(0o444)
    assert laptop.start().wait_for("complete")["path"] == str(laptop.out / "maps")
    assert snapshot(laptop.out / "maps") == snapshot(tree)


@pytest.mark.parametrize("kind", DRIVES)
def test_after_a_withdrawal_the_name_leads_nowhere_and_no_program_can_make_a_file_by_it(fleet, laptop, tmp_path, kind):
    source = fleet.source(write_random(tmp_path / "v1", 1000))
    laptop.start(peers=[source]).wait_for("complete")
    withdraw(source)
    wait_until(lambda: not os.path.lexists(laptop.out / "maps") and not name_of(laptop).exists(), "the name to go")
    if kind == "exfat":
        with pytest.raises(FileNotFoundError):
            name_on(laptop, kind).write_bytes(WORK)
    source.publish(signed := write_random(tmp_path / "v3", 1000, seed=3))
    laptop.wait_for("complete", version=3)
    assert name_on(laptop, kind).read_bytes() == signed.read_bytes()


@pytest.mark.parametrize("kind", ["exfat"])
def test_a_lone_database_is_withdrawn_though_no_drive_has_room_for_a_copy_of_its_log(fleet, laptop, tmp_path):
    laptop.state = tmp_path / "system/state"
    with mounted("ext4", laptop.state.parent):
        site = Site(fleet, lone=True, peer=laptop)
        laptop.stop()
        commit_and_die(site.database, row := "long" * 2_500_000)
        for folder in (laptop.out, laptop.state.parent):
            (folder / "photos").write_bytes(bytes(shutil.disk_usage(folder).free - 1_500_000))
        site.withdraw()
        site.start()
        wait_until(lambda: not site.name.exists() or "no room for a copy" in laptop.log(), "the withdrawal")
        laptop.stop()
        assert not site.name.exists()
        assert rows_under(laptop.out) == {row}


@pytest.mark.parametrize("kind", ["exfat"])
def test_where_letter_case_is_ignored_a_withdrawal_is_complete_only_after_a_restart(fleet, laptop, tmp_path):
    source = fleet.source(write_random(tmp_path / "tree/records", 1000).parent)
    like_the_service(laptop).start(peers=[source]).wait_for("complete")
    withdraw(source)
    wait_for_no_go(laptop, laptop.out / "_versions/maps")
    pass_a_restart(laptop)
    laptop.wait_for("withdrawn")
    assert not list(laptop.out.rglob("records"))
