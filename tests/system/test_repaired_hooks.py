"""What an --on-complete command has set up leads to whole files after a repair too."""

from harness import snapshot, wait_until, write_random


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
