"""Open bugs in whose word a peer takes for what is newest. See the README's known issues."""

from harness import expect, kestrel, known_bug, write_random
from test_exits import office  # noqa: F401
from test_field import on_a_worse_machine
from test_fleet import join, own_cache  # noqa: F401
from test_last_word import signing

# ruff: noqa: F811


@known_bug("an unchanged publish yields to what a clock that is ahead had signed before, once that date has come")
def test_an_unchanged_publication_is_not_replaced_by_an_earlier_one_with_a_later_date(fleet, office, tmp_path):
    camp, laptop = (join(fleet, office, name) for name in ("camp", "laptop"))
    for machine in (camp, laptop):
        machine.wait_for("complete")
    camp.stop()
    words = signing(camp, "publish", write_random(tmp_path / "v2", 100_000, seed=2), "--name", "maps")
    kestrel(*words, env=on_a_worse_machine("SHIM_DATE_AHEAD"))
    assert office.publish(tmp_path / "v1")["version"] == 1
    office.stop()
    office.start(env=on_a_worse_machine("SHIM_DATE_AHEAD"))  # they meet only after that date
    camp.start(peers=[office])
    office.wait_for("complete", version=2)
    expect(office.status()[0]["obstacle"] is not None, "nothing stands in the way of a go")
