"""Open bugs of state folders that earlier builds wrote. See the README's known issues."""

from harness import expect, known_bug
from stored_state import STATES, fleet_at_home, restore


@known_bug("a command that had succeeded runs again if an earlier build's state folder is copied before the upgrade")
def test_a_success_in_a_restored_state_folder_is_not_repeated(tmp_path):
    with fleet_at_home() as (_, publisher, peer):
        restore(STATES / "0.1.0+087e4df.tar.gz")
        assert (peer.state / "hooks/finished.done").exists()
        hook = f'echo "$KESTREL_NAME" >> {tmp_path}/hooks'
        assert peer.start("--on-complete", hook, "--exit-when-complete", peers=[publisher.start()]).wait_for_exit() == 0
        expect("finished" not in (tmp_path / "hooks").read_text().split(), "it ran again")
