"""A withdrawal that is refused changes nothing."""

from concurrent.futures import ThreadPoolExecutor

from harness import expect, known_bug, write_random
from operating import run_on
from small_disk import SmallDisk


def test_the_publisher_still_has_its_version(fleet, tmp_path):
    office = fleet.machine()
    office.state.mkdir(exist_ok=True)
    with SmallDisk(office.state / "publications") as disk:  # so that no removal gives it room
        run_on(office, "publish", write_random(tmp_path / "maps", 1000), "--name", "maps", under=disk.enter)
        disk.fill()
        assert "No space left" in run_on(office, "withdraw", "maps", under=disk.enter, code=2).stderr
        assert "maps v1: complete" in run_on(office, "status", under=disk.enter).stdout


@known_bug("withdraw fails without the bundle's records, if another program takes their room in that instant")
def test_also_if_another_program_takes_the_room_of_its_records(fleet, barrier, tmp_path):
    office = fleet.machine()
    with SmallDisk(office.state) as disk, ThreadPoolExecutor() as pool:
        run_on(office, "publish", write_random(tmp_path / "maps", 1000), "--name", "maps", under=disk.enter)
        (disk.folder / "publisher/maps.spare").unlink()
        (records,) = (office.state / "versions" / path.name for path in (disk.folder / "versions").iterdir())
        disk.fill()
        with barrier.after("unlink", records) as removal:
            command = pool.submit(run_on, office, "withdraw", "maps", under=[*disk.enter, *barrier.under()], code=2)
            removal.wait()
            with barrier.before("open", "*.next.new") as next_try:
                removal.release()
                next_try.wait()
                disk.fill()
        command.result()
        status = run_on(office, "status", under=[*disk.enter, "sh", "-c", '"$@"; :', "-"])
        expect("maps v1: complete" in status.stdout, "its record is gone")
