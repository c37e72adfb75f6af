"""What an --on-complete command has set up leads to whole files after a repair too."""

import pytest
from cards import name_of
from harness import expect, known_bug, snapshot, wait_until, write_random
from mounted import mounted


def test_the_command_runs_again_for_the_folder_that_a_repair_has_made(fleet, tmp_path):
    folder = write_random(tmp_path / "maps/roads", 20_000).parent
    office, app, runs = fleet.source(folder), tmp_path / "app", tmp_path / "runs"
    options = ["--on-complete", f'ln -sfn "$KESTREL_PATH" {app}; echo >> {runs}']
    laptop = fleet.machine().start(*options, peers=[office])
    laptop.wait_for("hook")
    (app / "roads").unlink()
    wait_until(lambda: len(laptop.events("complete")) == 2, "the repair")
    laptop.stop()
    assert laptop.start(*options, "--exit-when-complete", peers=[office]).wait_for_exit() == 0
    assert snapshot(app.resolve()) == snapshot(folder)
    assert len(runs.read_text()) == 2

    laptop.out = laptop.out.rename(tmp_path / "moved")
    assert laptop.start(*options, "--exit-when-complete", peers=[office]).wait_for_exit() == 0
    assert snapshot(app.resolve()) == snapshot(folder)


@pytest.mark.parametrize("copy", ["seed", "of_an_earlier_release"])
def test_and_for_the_folder_that_takes_the_place_of_any_other_copy(fleet, tmp_path, copy):
    folder = write_random(tmp_path / "maps/roads", 20_000).parent
    office, app = fleet.source(folder), tmp_path / "app"
    options = ["--on-complete", f'ln -sfn "$KESTREL_PATH" {app}', "--exit-when-complete"]
    if copy == "seed":
        options += ["--seed-from", write_random(tmp_path / "seed/roads", 20_000).parent]
    laptop = fleet.machine()
    assert laptop.start(*options, peers=[office]).wait_for_exit() == 0
    if copy != "seed":
        record = laptop.state / "hooks/maps.done"
        record.write_text(record.read_text().removesuffix(str(app.resolve())))
    (app / "roads").unlink()
    assert laptop.start(*options, peers=[office]).wait_for_exit() == 0
    assert snapshot(app.resolve()) == snapshot(folder)


def test_and_on_a_drive_with_no_links(fleet, tmp_path):
    office, laptop = fleet.source(write_random(tmp_path / "maps/roads", 20_000).parent), fleet.machine()
    options = ["--on-complete", 'echo built > "$KESTREL_PATH/index"', "--exit-when-complete"]
    with mounted("exfat", laptop.out):
        assert laptop.start(*options, peers=[office]).wait_for_exit() == 0
        (name_of(laptop) / "roads").unlink()
        assert laptop.start(*options, peers=[office]).wait_for_exit() == 0
        assert (name_of(laptop) / "index").exists()


@known_bug("a command whose program changes a signed file uses up the repairs")
def test_a_command_whose_program_changes_a_signed_file_does_not_use_up_the_repairs(fleet, tmp_path):
    folder = write_random(tmp_path / "maps/roads", 20_000).parent
    office, laptop, started = fleet.source(folder), fleet.machine(), tmp_path / "started"
    options = ["--on-complete", f'ln -s "$KESTREL_PATH" {started}', "--exit-when-complete"]
    for _ in range(4):
        assert laptop.start(*options, peers=[office]).wait_for_exit() == 0
        if started.exists():
            (started / "roads").write_text("the program has started")
            started.unlink()
    expect(snapshot(laptop.out / "maps") == snapshot(folder), "the last repair has been undone too")


def test_the_command_runs_for_each_repair_of_a_file_that_a_user_keeps_saving(fleet, tmp_path):
    folder = write_random(tmp_path / "maps/roads", 20_000).parent
    office, laptop, app = fleet.source(folder), fleet.machine(), tmp_path / "app"
    options = ["--on-complete", f'ln -sfn "$KESTREL_PATH" {app}', "--exit-when-complete"]
    for _ in range(4):
        assert laptop.start(*options, peers=[office]).wait_for_exit() == 0
        assert snapshot(app.resolve()) == snapshot(folder)
        (app / "roads").write_text("mine")
