"""The peer and every command go by what a drive shows, wherever it has been and whatever the state folder says."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from cards import name_of
from harness import events_in, expect, kestrel, known_bug, snapshot, wait_until, write_random
from mounted import mounted, run
from operating import id_of, publish, run_on
from trees import files_under
from watching import own_cache  # noqa: F401


def add_file(office, name, *options):
    """Publishes a version that only adds a file."""
    folder = write_random(office.folder / "maps" / name, 1000, name).parent
    office.publish(folder, "maps", *options)
    return snapshot(folder)


def fetch(laptop, office, **fields):
    laptop.start(peers=[office]).wait_for("complete", **fields)
    laptop.stop()


@pytest.fixture
def office(fleet):
    return fleet.machine("office").start()


@pytest.fixture
def laptop(fleet):
    return fleet.machine("laptop")


@pytest.fixture
def restore(office, laptop):
    """The laptop has version 1. This function puts back the state folder that it has now."""
    add_file(office, "north")
    fetch(laptop, office)
    backup = shutil.copytree(laptop.state, laptop.folder / "backup")

    def put_back():
        shutil.rmtree(laptop.state)
        backup.rename(laptop.state)

    return put_back


def test_a_drive_from_a_trials_machine_does_not_bring_the_trial(fleet, office, laptop):
    for_all = add_file(office, "north")
    fetch(laptop, office)
    add_file(office, "untested", "--to", "tester")
    tester = fleet.machine("tester")
    laptop.out.rename(tester.out)
    fetch(tester, office, version=2)
    tester.out.rename(laptop.out)
    laptop.verify(code=1)
    laptop.start(peers=[office]).wait_for("complete", version=1)
    assert snapshot(laptop.out / "maps") == for_all
    laptop.verify()


@pytest.mark.parametrize("adopted", [False, True], ids=["installed", "adopted from an earlier release"])
def test_no_command_passes_the_recorded_version_over_a_later_one(office, laptop, restore, tmp_path, adopted):
    add_file(office, "south")
    fetch(laptop, office, version=2)
    if adopted:
        home = (laptop.out / "maps").resolve().parent
        home = home.rename(home.with_name("0" + home.name[1:]))
        (laptop.out / "maps").unlink()
        (laptop.out / "maps").symlink_to(home.relative_to(laptop.out) / "maps")
    restore()
    assert [status["complete"] for status in laptop.status()] == [False]
    laptop.verify(code=1)
    run_on(laptop, "export", tmp_path / "stick", code=1)
    assert not list(tmp_path.glob("stick/*"))


def test_nor_passes_over_a_bundle_that_only_the_drive_knows(office, laptop, restore, tmp_path):
    publish(office, 1, name="orders")
    fetch(laptop, office, name="orders")
    restore()
    assert "orders v1 FAILED" in laptop.verify(code=1).stdout
    assert "orders is not exported" in run_on(laptop, "export", tmp_path / "stick", code=1).stderr
    laptop.verify("--name", "maps")


def test_a_withdrawal_deletes_a_previous_version_that_only_the_drive_knows(office, laptop, restore):
    for version in (2, 3):
        publish(office, version)
        fetch(laptop, office, version=version)
    restore()
    run_on(office, "withdraw", "maps")
    laptop.start(peers=[office]).wait_for("withdrawn")
    assert not list(files_under(laptop.out / "_versions"))


@pytest.mark.parametrize("kind", ["ntfs", "exfat"])
def test_a_bundle_that_is_left_out_stays_in_reach_when_its_drive_is_mounted_elsewhere(office, laptop, kind):
    maps = add_file(office, "north")
    with mounted(kind, first := laptop.out):
        fetch(laptop, office)
        laptop.out = laptop.folder / "elsewhere"
        laptop.out.mkdir()
        run("mount", "--bind", first, laptop.out)
    try:
        laptop.start("--only", "orders")
        wait_until(lambda: name_of(laptop).exists(), "the link")
        assert (name_of(laptop) / "north").read_bytes() == maps["north"][2]
    finally:
        laptop.kill()
        run("umount", laptop.out)


def test_status_does_not_pass_a_link_that_leads_to_another_card(fleet, office, laptop):
    add_file(office, "north")
    with mounted("exfat", laptop.out):
        fetch(laptop, office)
        laptop.state.rename(own := laptop.folder / "own")
        for entry in laptop.out.iterdir():
            run("rm", "-rf", entry)
        fetch(laptop, office)
        assert [status["complete"] for status in laptop.status()] == [True]
        shutil.rmtree(laptop.state)
        own.rename(laptop.state)
        assert not name_of(laptop).exists()
        assert [status["complete"] for status in laptop.status()] == [False]


def test_another_machines_card_gets_its_link_while_a_later_version_is_awaited(fleet, office, laptop, tmp_path):
    other = fleet.machine("other")
    other.out = laptop.out
    maps = add_file(office, "north")
    with mounted("exfat", laptop.out):
        fetch(other, office)
        for name in ("south", "west"):
            add_file(office, name)
        run_on(office, "export", tmp_path / "stick", "--update")
        office.stop()
        kestrel("import", tmp_path / "stick", *laptop.places, code=2)
        laptop.start()
        wait_until(lambda: name_of(laptop).exists(), "the link")
        assert (name_of(laptop) / "north").read_bytes() == maps["north"][2]
        laptop.stop()


def test_a_rollback_is_served_from_a_state_folder_that_has_moved(fleet, laptop):
    office = fleet.machine()
    good = snapshot(publish(office, 1))
    publish(office, 2)
    run_on(office, "rollback", "maps", "1")
    office.state = office.state.rename(office.folder / "restored")
    for kept in office.state.glob("versions/*/snapshot"):
        kept.unlink()
    laptop.start(peers=[office.start()]).wait_for("complete", version=3)
    assert snapshot(laptop.out / "maps") == good


def test_a_restored_state_folder_exports_nothing_that_a_revoked_machine_could_read(office, laptop, tmp_path):
    publish(office, 1)
    laptop.start(peers=[office]).wait_for("complete")
    run_on(office, "fleet", "--expect", 2, "--wait")
    backup = shutil.copytree(office.state, tmp_path / "backup", ignore=shutil.ignore_patterns("control"))
    run_on(office, "revoke", "laptop")
    office.stop()
    office.state = backup
    assert "revocation" in run_on(office, "export", tmp_path / "stick", code=2).stderr


def test_an_update_in_the_middle_of_an_export_is_not_taken_for_another_drive(office, laptop, barrier, tmp_path):
    for name in ("atlas", "maps"):
        publish(office, 1, name=name)
    laptop.start(peers=[office]).wait_for("complete", name="maps")
    laptop.wait_for("complete", name="atlas")
    with ThreadPoolExecutor() as pool:
        with barrier.before("mkdir", tmp_path / "stick/atlas*") as first:
            exporting = pool.submit(run_on, laptop, "export", tmp_path / "stick", env=barrier.env())
            first.wait()
            publish(office, 2)
            laptop.wait_for("complete", name="maps", version=2)
        assert "Exported maps v2" in exporting.result().stdout


def test_verify_blames_no_sound_file_after_a_switch_that_was_cut_short(office, laptop, barrier):
    publish(office, 1)
    with mounted("exfat", laptop.out):
        laptop.start(peers=[office], env=barrier.env()).wait_for("complete")
        with barrier.before("rename", laptop.state / "links/.current/maps") as pointing:
            publish(office, 2)
            pointing.wait()
            laptop.kill()
        assert not events_in(laptop.verify("--json", code=1).stdout, "mismatch")


def test_a_machine_keeps_its_identity_though_the_first_sector_of_it_is_lost(laptop):
    laptop.start().stop()
    before = id_of(laptop)
    with (laptop.state / "identity").open("r+b") as file:
        file.write(bytes(4096))
    laptop.start().stop()
    assert id_of(laptop) == before


@known_bug("the link stays on the recorded version, which that card lacks")
def test_a_lone_laptop_links_to_a_card_that_is_older_than_its_records(office, laptop):
    add_file(office, "north")
    with mounted("exfat", laptop.out):
        fetch(laptop, office)
        older = shutil.copytree(laptop.out, laptop.folder / "older")
        add_file(office, "south")
        fetch(laptop, office, version=2)
        office.stop()
        run("rm", "-rf", *laptop.out.iterdir())
        run("cp", "-r", f"{older}/.", laptop.out)
        laptop.start().wait_for("discarded")
        laptop.stop()
        expect((name_of(laptop) / "north").exists(), "programs find no files")


def go_by_stick(source, laptop, *options, code=0):
    stick = source.folder / f"stick{len(list(source.folder.iterdir()))}"
    run_on(source, "export", stick)
    return run_on(laptop, "import", stick, "--out", laptop.out, *options, code=code)


@pytest.mark.parametrize("edited", [False, True])
@pytest.mark.parametrize("again", [False, True], ids=["withdrawn", "published again"])
def test_a_sticks_withdrawal_reaches_a_dropped_bundle_that_only_the_drive_knows(fleet, laptop, again, edited):
    office = fleet.machine("office")
    publish(office, 1, name="orders")
    add_file(office, "secret")
    go_by_stick(office, laptop)
    shutil.rmtree(laptop.state)
    if edited:
        (laptop.out / "maps/notes").write_text("mine")
    run_on(office, "withdraw", "maps")
    if again:
        publish(office, 2)
    go_by_stick(office, laptop, "--only", "orders", code=1 if edited else 0)
    assert not (laptop.out / "maps").exists() and not list(laptop.out.rglob("secret"))
    assert [it.read_text() for it in laptop.out.rglob("notes")] == ["mine"] * edited


def test_verify_finds_a_dropped_bundle_that_returns_after_a_sticks_withdrawal(fleet, laptop):
    office, other = fleet.machine("office"), fleet.machine("other")
    publish(office, 1, name="orders")
    add_file(office, "secret")
    go_by_stick(office, other)
    run_on(office, "withdraw", "maps")
    go_by_stick(office, laptop, "--only", "orders")
    laptop.verify()
    shutil.copytree(other.out / "_versions/maps", laptop.out / "_versions/maps")
    assert "maps has been withdrawn" in laptop.verify(code=1).stdout


def test_a_dropped_version_that_missed_a_withdrawal_goes_though_only_the_drive_knows_it(fleet, laptop):
    office, branch = fleet.machine("office"), fleet.machine("branch")
    publish(office, 1, name="orders")
    publish(office, 1)
    shutil.copytree(office.state, branch.state)
    office.publish(write_random(office.folder / "late/secret", 30_000).parent, "maps", "--number", 9)
    go_by_stick(office, laptop)
    shutil.rmtree(laptop.state)
    run_on(branch, "withdraw", "maps")
    publish(branch, 2)
    laptop.start("--only", "orders", peers=[branch.start()])
    wait_until(lambda: not list(files_under(laptop.out / "_versions/maps")), "the removal")


def test_a_restored_laptop_takes_no_version_of_an_added_key_for_a_users_work(office, laptop, restore):
    run_on(office, "key", "add", key := office.folder / "added.key")
    laptop.start(peers=[office])
    for version in (2, 3):
        write_random(office.folder / "maps/north", 1000, version)
        run_on(office, "publish", office.folder / "maps", "--name", "maps", "--key", key)
        laptop.wait_for("complete", version=version)
    wait_until(lambda: not list(laptop.out.glob("_versions/maps/1-*")), "the pruning")
    laptop.stop()
    restore()
    office.stop()
    laptop.start()
    wait_until(lambda: laptop.events("discarded") or "has not heard of" in laptop.log(), "its look at the drive")
    laptop.stop()
    assert "no record tells" not in laptop.log()
    fetch(laptop, office.start(), version=3)
    run_on(office, "withdraw", "maps", "--key", key)
    laptop.start(peers=[office]).wait_for("withdrawn")
    assert not list(files_under(laptop.out / "_versions"))


def test_work_in_a_former_fleets_tree_is_listed_though_its_number_is_higher(make_fleet, fleet, tmp_path, laptop):
    former = make_fleet()
    source, earlier = former.machine(), former.machine()
    source.publish(write_random(tmp_path / "maps/north", 1000).parent, "maps", "--number", 5)
    earlier.out = laptop.out
    go_by_stick(source, earlier)
    (laptop.out / "maps/notes").write_text("mine")
    add_file(office := fleet.machine("office"), "south")
    go_by_stick(office, laptop)
    assert any(path.endswith("/notes") for path in laptop.status()[0]["kept"])


@known_bug("an outdated stick's withdrawal is held against a later version that only the drive knows")
def test_a_current_stick_clears_a_dropped_bundle_of_an_outdated_withdrawal(office, laptop, tmp_path):
    publish(office, 1, name="orders")
    folder = publish(office, 1)
    run_on(office, "withdraw", "maps")
    run_on(office, "export", tmp_path / "outdated")
    run_on(office, "key", "add", key := office.folder / "added.key")
    run_on(office, "publish", folder, "--name", "maps", "--key", key)
    go_by_stick(office, laptop)
    shutil.rmtree(laptop.state)
    whatever_it_gives = ["sh", "-c", '"$@"; true', "sh"]
    for stick in (tmp_path / "outdated", *office.folder.glob("stick*")):
        done = run_on(laptop, "import", stick, "--out", laptop.out, "--only", "orders", under=whatever_it_gives)
    assert snapshot(laptop.out / "maps") == snapshot(folder)
    expect("has been withdrawn" not in done.stderr, "it asks for a sound version to be deleted")
