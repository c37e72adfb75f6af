"""A holder offers only what it can read."""

from harness import WITHOUT_OVERRIDE, wait_until, write_random


def test_a_holder_that_may_not_enter_one_folder_does_not_offer_its_files(fleet, tmp_path):
    for seed, folder in enumerate(("north", "south")):
        write_random(tmp_path / "maps" / folder / "a", 6_000_000, seed)
    source, holder = fleet.source(tmp_path / "maps"), fleet.machine()
    holder.start(peers=[source]).wait_for("complete")
    holder.stop()  # so that it has nothing in memory
    source.stop()
    holder.launch([*WITHOUT_OVERRIDE, *holder.command()])
    holder.wait_for("complete")
    (holder.out / "maps/south").chmod(0)
    holder.wait_for("progress", phase="disk error")
    late = fleet.machine().start(peers=[holder.wait_for("listening")["address"]])

    def has_all_that_is_offered():
        return any(
            it["phase"] == "no peer has it" and it["decoded_bytes"] > 4_000_000 for it in late.events("progress")
        )

    wait_until(lambda: late.events("culprit") or has_all_that_is_offered())
    for reports in range(120):  # each comes a second after the last
        wait_until(lambda least=reports: late.events("culprit") or len(late.events("progress")) > least)
    assert not late.events("culprit")
    (holder.out / "maps/south").chmod(0o755)
    late.wait_for("complete")
    assert not late.events("culprit")
