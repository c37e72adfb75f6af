"""`publish` signs no mix of old and new bytes, though a write through a map may move none of a file's times."""

import mmap
from concurrent.futures import ThreadPoolExecutor

import pytest
from operating import run_on
from small_disk import SmallDisk

MB = 1 << 20


@pytest.mark.parametrize("stays_mapped", [True, False])
def test_a_file_on_tmpfs_is_written_through_a_map_once_it_has_been_read(fleet, barrier, tmp_path, stays_mapped):
    top = tmp_path / "maps"
    with SmallDisk(top, "50M") as disk, ThreadPoolExecutor() as pool:
        (disk.folder / "a").write_bytes(bytes(40 * MB))
        with barrier.before("read", top / "a") as reading:
            words = ("publish", top, "--name", "maps")
            command = pool.submit(run_on, fleet.machine(), *words, code=2, under=[*disk.enter, *barrier.under()])
            reading.wait()
            last_look = barrier.before("list", top)
        with last_look:
            last_look.wait()
            with (disk.folder / "a").open("r+b") as file:
                view = mmap.mmap(file.fileno(), 0)
            view[-1] += 1
            if not stays_mapped:
                view.close()
        assert "publish again" in command.result().stderr
        view.close()
