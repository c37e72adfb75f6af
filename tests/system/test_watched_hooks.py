"""Which changes during a run of the --on-complete command keep that run from counting."""

import pytest
from harness import write_random


@pytest.mark.parametrize(
    ("command", "code"),
    [
        ("mv north $AWAY && mv $AWAY north", 1),
        ("ln north/roads $AWAY && echo >> roads", 0),
    ],
    ids=["a_folder_is_away", "a_namesake_is_written"],
)
def test_only_a_change_to_what_was_signed_does(fleet, tmp_path, command, code):
    office = fleet.source(write_random(tmp_path / "maps/north/roads", 1000).parents[1])
    hook = f'AWAY={tmp_path}/away; cd "$KESTREL_PATH" && {command}'
    assert fleet.machine().start("--on-complete", hook, "--exit-when-complete", peers=[office]).wait_for_exit() == code
