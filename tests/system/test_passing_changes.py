"""A change counts even if it is over before the peer has looked. These tests need root."""

from harness import expect, known_bug, write_random
from test_closed_files import between_two_looks
from test_door import wait_for_repair
from users import site  # noqa: F401

# ruff: noqa: F811


@known_bug("a closing leaves no trace if the file is deleted before the peer looks")
def test_a_file_that_is_closed_and_deleted_stays_closed_in_the_repair(site):
    site.start().publish()
    between_two_looks(site, "chmod 600 about; rm about")
    wait_for_repair(site)
    expect(not site.can_read("about"), "everybody reads the repaired file")


@known_bug("a publisher's command is given the published folder itself")
def test_a_publishers_command_never_sees_a_draft_that_comes_and_goes(fleet, tmp_path):
    office = fleet.machine()
    office.publish(write_random(tmp_path / "tree/roads", 1000).parent)
    hook = f"""cd {tmp_path}; ! mkdir began || echo draft >tree/draft
        ls "$KESTREL_PATH/" >>seen; rm -f tree/draft"""
    office.start("--on-complete", hook).wait_for("hook", exit_code=0)
    expect(set((tmp_path / "seen").read_text().split()) == {"roads"}, "a run has seen the draft")
