"""Open bugs in what a peer offers."""

from contextlib import suppress

from harness import WITHOUT_OVERRIDE, expect, known_bug, write_random


@known_bug("a holder offers the files of a folder that it may not enter, and is named as a culprit")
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
    with suppress(AssertionError):
        late.wait_for("culprit")
    expect(not late.events("culprit"), "it goes on offering what it cannot read")
