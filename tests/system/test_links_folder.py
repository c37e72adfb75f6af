"""What programs find in the links folder, for an output folder on a drive that cannot exchange two names."""

import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from cards import like_the_service, pass_a_restart
from harness import wait_until
from mounted import mounted
from operating import publish
from work import wait_for_no_go, withdraw


def catch_up(laptop, office, *options):
    assert laptop.start("--exit-when-complete", *options, peers=[office]).wait_for_exit() == 0


@pytest.fixture
def office(fleet):
    return fleet.machine("office").start()


@pytest.fixture
def laptop(fleet):
    """Other users can reach its folders, which pytest's own would not let them."""
    machine = fleet.machine("laptop")
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o755)
        machine.state, machine.out = Path(folder, "state"), Path(folder, "out")
        yield machine
        if machine.process:
            machine.kill()


@pytest.mark.parametrize("folder", ["the default", "a former one"])
def test_a_file_that_was_saved_over_the_link_counts_as_a_withdrawn_one(office, laptop, tmp_path, folder):
    links = laptop.state / "links" if folder == "the default" else tmp_path / "bundles"
    publish(office, 1)
    with mounted("exfat", laptop.out):
        catch_up(laptop, office, "--links", links)
        (draft := links / "draft").write_bytes(edited := (links / "maps").read_bytes() + b"a note")
        draft.rename(links / "maps")  # as an editor saves
        withdraw(office)
        like_the_service(laptop).start(peers=[office])
        pass_a_restart(laptop)
        wait_until(lambda: not list(laptop.out.glob("_versions/maps/*/maps")), "the untouched file to go")
        laptop.verify(code=1)
        wait_for_no_go(laptop, links / "maps")
        assert not laptop.events("withdrawn")
        assert (links / "maps").read_bytes() == edited
        (links / "maps").unlink()
        laptop.wait_for("withdrawn")
        laptop.stop()
        laptop.verify()


@pytest.mark.parametrize("filled", ["by the peer", "on another machine"])
def test_the_link_shows_no_old_version_once_the_output_folder_has_moved(fleet, office, laptop, filled):
    publish(office, 1)
    with mounted("exfat", laptop.out):
        catch_up(laptop, office)
        larger = fleet.machine()
        publish(office, 2)
        if filled == "on another machine":
            larger.start(peers=[office]).wait_for("complete", version=2)
            larger.stop()
        laptop.out = larger.out
        laptop.start(peers=[office]).wait_for("complete", version=2)
        laptop.stop()
        assert not (laptop.state / "links/maps").exists()


@pytest.mark.parametrize("kind", ["exfat", "ntfs"])
def test_programs_keep_their_files_when_a_lone_laptop_loses_its_state_folder(office, laptop, kind):
    signed = publish(office, 1)
    name = laptop.out / "maps" if kind == "ntfs" else laptop.state / "links/maps"
    with mounted(kind, laptop.out):
        catch_up(laptop, office)
        office.stop()
        shutil.rmtree(laptop.state)
        laptop.start().stop()
        assert name.read_bytes() == signed.read_bytes()


@pytest.mark.parametrize("closed", ["from the start", "later"])
def test_a_closed_state_folder_does_not_shut_other_users_out(office, laptop, closed):
    def read_as_another_user():
        return subprocess.run(["cat", laptop.out / "maps"], user=1234, capture_output=True, check=False).stdout

    first = publish(office, 1)
    laptop.state.mkdir()
    with mounted("ntfs", laptop.out):
        if closed == "later":
            catch_up(laptop, office)
        laptop.state.chmod(0o700)
        laptop.start(peers=[office]).wait_for("complete", version=1)
        assert read_as_another_user() == first.read_bytes()
        second = publish(office, 2)
        laptop.wait_for("complete", version=2)
        laptop.stop()
        assert read_as_another_user() == second.read_bytes()
        laptop.verify()
