"""Commands that do the right thing, but say or ask too much or too little. These are open bugs."""

from harness import expect, known_bug, write_random
from test_push import push


@known_bug("a push with a kept state folder takes the next version's files for damage to the last")
def test_a_second_push_of_an_edited_folder_gives_no_alarm(fleet, tmp_path):
    hub, server = fleet.machine().start(), fleet.machine()
    for seed in (1, 2):
        done = push(server, write_random(tmp_path / "maps/north", 1000, seed).parent, hub)
    expect("differs from what was signed" not in done.stderr, "it warns of the edit")
