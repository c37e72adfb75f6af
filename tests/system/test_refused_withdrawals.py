"""A withdrawal that is refused changes nothing."""

from concurrent.futures import ThreadPoolExecutor

from harness import write_random
from operating import run_on
from small_disk import SmallDisk


def contents(folder):
    """The bytes of each file that has any."""
    files = (path for path in folder.rglob("*") if path.is_file() and path.stat().st_size > 0)
    return {str(path.relative_to(folder)): path.read_bytes() for path in files}


def test_the_publisher_still_has_its_version(fleet, tmp_path):
    office = fleet.machine()
    office.state.mkdir(exist_ok=True)
    with SmallDisk(office.state / "publications") as disk:  # so that no removal gives it room
        run_on(office, "publish", write_random(tmp_path / "maps", 1000), "--name", "maps", under=disk.enter)
        disk.fill()
        assert "No space left" in run_on(office, "withdraw", "maps", under=disk.enter, code=2).stderr
        assert "maps v1: complete" in run_on(office, "status", under=disk.enter).stdout


def test_with_no_spare_nothing_is_removed_to_make_room(fleet, tmp_path):
    office = fleet.machine()
    with SmallDisk(office.state) as disk:
        for seed, name in enumerate(["maps", "triage"]):
            run_on(office, "publish", write_random(tmp_path / name, 100_000, seed), "--name", name, under=disk.enter)
        (disk.folder / "publisher/maps.spare").unlink()
        disk.fill()
        before = contents(disk.folder)
        assert "Free 1 MB" in run_on(office, "withdraw", "maps", under=disk.enter, code=2).stderr
        assert contents(disk.folder) == before
        assert "maps v1: complete" in run_on(office, "status", under=disk.enter).stdout
        disk.free()
        run_on(office, "withdraw", "maps", under=disk.enter)


def test_nor_if_another_program_takes_the_room_of_its_spare(fleet, barrier, tmp_path):
    office = fleet.machine()
    with SmallDisk(office.state) as disk, ThreadPoolExecutor() as pool:
        run_on(office, "publish", write_random(tmp_path / "maps", 1000), "--name", "maps", under=disk.enter)
        disk.fill()
        before = contents(disk.folder)
        with barrier.after("unlink", office.state / "publisher/maps.spare") as removal:
            command = pool.submit(run_on, office, "withdraw", "maps", under=[*disk.enter, *barrier.under()], code=2)
            removal.wait()
            disk.fill()
        command.result()
        assert set(before) - set(contents(disk.folder)) == {"publisher/maps.spare"}
        assert "maps v1: complete" in run_on(office, "status", under=disk.enter).stdout
