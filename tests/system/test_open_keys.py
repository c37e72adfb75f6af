"""What is still wrong with keys, revocations and withdrawals. These are open bugs."""

from harness import expect, known_bug, write_random
from operating import enrol, event_of, run_on
from small_disk import SmallDisk

WHATEVER_IT_GIVES = ["sh", "-c", '"$@"; :', "-"]


@known_bug("a revocation that key replace had not heard of lapses until its signer next signs a version")
def test_a_revocation_holds_on_its_signer_from_the_moment_that_a_replacement_arrives(fleet, tmp_path):
    office, box, lost = enrol(fleet, "office").start(), fleet.machine("box").start(), "ab" * 32
    run_on(office, "revoke", lost, "--key", fleet.key)
    office.stop()
    run_on(box, "key", "replace", tmp_path / "new.key")
    office.start(peers=[box]).wait_for("trust", replaced=1)
    expect(event_of(office, "key", "list")["revoked"] == [lost], "it is no longer revoked")


@known_bug("withdraw fails beside a running peer, on a disk that was full before any room was set aside")
def test_a_small_bundle_is_withdrawn_from_a_full_disk_beside_a_peer(fleet, tmp_path):
    office = fleet.machine()
    with SmallDisk(office.state) as disk:
        run_on(office, "publish", write_random(tmp_path / "v1", 100_000), "--name", "maps", under=disk.enter)
        office.launch([*disk.enter, *office.command()])
        office.wait_for("complete")
        (disk.folder / "publisher/maps.spare").unlink()
        disk.fill()
        done = run_on(office, "withdraw", "maps", under=[*disk.enter, *WHATEVER_IT_GIVES])
    expect("Withdrew" in done.stdout, "it found no room")
