"""What is still wrong with `rollback`. This is an open bug."""

import shutil

from harness import expect, known_bug
from operating import event_of, publish


@known_bug("a restored publisher that rolls back before it has heard from the fleet goes by its backup")
def test_a_restored_publisher_signs_no_content_from_two_changes_ago(fleet):
    office, restored = fleet.machine(), fleet.machine()
    for edition in (1, 2):
        publish(office, edition)
    shutil.copytree(office.state, restored.state)
    publish(office, 3)
    expect(event_of(restored, "rollback", "maps")["content_of"] != 1, "it signed the content of version 1")
