"""`withdraw` leaves no file's name in the state folder, though no peer is running."""

from harness import write_random
from operating import run_on


def test_the_names_go_with_the_command_and_the_peer_finds_nothing_amiss(fleet, tmp_path):
    office = fleet.source(write_random(tmp_path / "maps/patient-amina", 5000).parent)
    office.stop()
    office.publish(write_random(tmp_path / "maps/patient-bashir", 5000, 2).parent)
    for _ in range(2):
        run_on(office, "withdraw", "maps")
        assert [path for path in office.state.rglob("*") if path.is_file() and b"patient-" in path.read_bytes()] == []
    office.verify()
    office.start().wait_for("withdrawn")
    assert "damaged" not in office.log()
