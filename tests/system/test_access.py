"""A version has the readers that the output folder passes on, less what is private. These tests need root."""

import os
import signal
import stat

import pytest
from harness import kestrel, wait_until, write_random
from mounted import mounted, run
from users import CLOSED, GUESTS, MEDICS, PEER, site  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("was_public", [False, True])
def test_a_private_bundle_takes_no_readers_from_the_output_folder(site, was_public):
    os.chown(site.peer.out, PEER, GUESTS)
    site.peer.out.chmod(0o2755)
    run("setfacl", "-m", "default:user:61002:rx", site.peer.out)
    site.start(groups=[GUESTS])
    if was_public:
        site.publish()
    site.publish(private=True)
    assert [site.access(name) for name in ("", "about")] == [(0o750, PEER), (0o440, PEER)]
    assert not site.can_read("about", groups=[GUESTS])


def test_the_output_folders_readers_come_back_after_a_private_version(site):
    run("setfacl", "-m", "user:61002:rx,default:user:61002:rx", site.peer.out)
    site.start(umask=0o027)
    for private in (False, True, True, False, False):
        site.publish(private)
        assert site.can_read("patients/list") != private


def test_a_group_that_is_taken_back_during_a_private_version_stays_away(site):
    site.start(groups=[MEDICS], umask=0o027).publish(private=True)
    run("chgrp", "-R", MEDICS, site.door)
    site.publish(private=True)
    assert site.can_read("about", groups=[MEDICS])
    run("chgrp", "-R", PEER, site.door)
    for private in (True, False):
        site.publish(private)
        assert not site.can_read("about", groups=[MEDICS])
        assert site.can_read("about", groups=[PEER])


@pytest.mark.parametrize("published_meanwhile", [False, True])
def test_a_public_version_is_open_after_a_private_one_whose_output_folder_was_renamed(site, published_meanwhile):
    site.start().publish(private=True)
    site.peer.stop()
    site.peer.out = site.peer.out.rename(site.peer.folder / "renamed")
    if published_meanwhile:
        site.publish(wait=False)
    site.start().peer.wait_for("complete", version=site.version)
    site.publish()
    assert site.can_read("about")


def test_every_version_inherits_the_output_folders_group_although_the_peer_is_no_member(site):
    os.chown(site.peer.out, PEER, GUESTS)
    site.peer.out.chmod(0o2750)
    site.start(umask=0o027)
    for _ in range(4):
        site.publish()
        assert site.can_read("patients/list", groups=[GUESTS])


def test_a_file_of_roots_takes_the_readers_group_from_nothing(site):
    site.start(groups=[MEDICS]).publish(private=True)
    run("chgrp", "-R", MEDICS, site.door)
    write_random(site.folder / "roots", 10).replace(site.top / "about")
    site.peer.wait_for_log("was added or changed")
    assert site.can_read("about", groups=[MEDICS])
    site.publish(private=True, names=["about", "patients/list", "patients/new"])
    assert {site.access(path)[1] for path in site.top.rglob("*")} == {MEDICS}


def test_a_group_that_the_peer_is_not_in_is_not_replaced_by_its_own(site):
    site.start().publish(private=True)
    run("chgrp", "-R", MEDICS, site.door)
    site.publish(private=True)
    assert not site.can_read("patients/list", groups=[PEER])
    assert f"the group {MEDICS}" in site.peer.log()


def with_users(folder, medics=""):
    """Runs a command where the peer's user and the readers' group exist."""
    (folder / "passwd").write_text(f"peer:x:{PEER}:{PEER}::/:/bin/false\n")
    (folder / "group").write_text(f"peer:x:{PEER}:\nmedics:x:{MEDICS}:{medics}\n")
    run("chmod", "a+r", folder / "passwd", folder / "group")
    mounts = " && ".join(f"mount --bind {folder}/{name} /etc/{name}" for name in ("passwd", "group"))
    return ["unshare", "--mount", "sh", "-c", f'{mounts} && exec "$@"', "sh"]


def test_an_update_waits_for_the_restart_that_gives_the_peer_its_new_group(site):
    site.start(under=with_users(site.folder, medics="peer")).publish(private=True)
    run("chgrp", "-R", MEDICS, site.door)
    site.publish(private=True, wait=False)
    site.peer.wait_for_log("restart the peer")
    assert site.can_read("about", groups=[MEDICS])
    site.peer.stop()
    site.start(groups=[MEDICS]).peer.wait_for("complete", version=2)
    assert site.can_read("about", groups=[MEDICS])


@pytest.mark.parametrize(("peers", "roots", "mode"), [(0o022, 0o077, 0o444), (0o027, 0o022, 0o440)])
def test_roots_import_installs_with_the_peers_umask(site, peers, roots, mode):
    site.start(umask=peers).peer.stop()
    site.publish(wait=False)
    site.source.wait_for("complete")
    kestrel("export", site.folder / "stick", *site.source.places[:6], umask=0o022)
    kestrel("import", site.folder / "stick", *site.peer.places, umask=roots)
    assert site.access("about") == (mode, PEER)


def test_roots_import_takes_the_users_group_and_not_the_state_folders(site):
    os.chown(site.peer.state, PEER, GUESTS)
    site.publish(private=True, wait=False)
    site.source.wait_for("complete")
    kestrel("export", site.folder / "stick", *site.source.places[:6], umask=0o022)
    kestrel("import", site.folder / "stick", *site.peer.places, under=with_users(site.folder))
    assert site.access("about") == (0o440, PEER)


@pytest.mark.parametrize("kind", ["tmpfs", "bindfs"])
def test_files_that_a_chmod_of_the_whole_output_folder_made_executable_are_repaired(fleet, tmp_path, kind):
    source, peer = fleet.source(write_random(tmp_path / "files/table", 1000).parent), fleet.machine()
    with mounted(kind, peer.out):
        peer.start(peers=[source]).wait_for("complete")
        peer.process.send_signal(signal.SIGSTOP)  # or it may rename a file that chmod has just listed
        run("chmod", "-R", "755", peer.out)
        peer.process.send_signal(signal.SIGCONT)
        wait_until(lambda: len(peer.events("complete")) > 1, "a repair")
        peer.verify()
        assert not (peer.out / "maps/table").stat().st_mode & stat.S_IXUSR
        peer.stop()


def test_a_program_that_cannot_be_made_executable_is_never_complete(fleet, tmp_path):
    write_random(tmp_path / "files/tool", 1000).chmod(0o755)
    source, peer = fleet.source(tmp_path / "files"), fleet.machine()
    peer.out.mkdir()
    share = f'bindfs --chmod-deny {peer.out} {peer.out} && exec "$@"'
    peer.launch(["unshare", "--mount", "--pid", "--kill-child", "sh", "-c", share, "sh", *peer.command(peers=[source])])
    peer.wait_for_log("will not make it executable")
    assert not peer.events("complete")


def test_the_output_folders_readers_get_a_bundle_that_began_as_a_private_one(site):
    run("setfacl", "-m", "user:61002:rx,default:user:61002:rx", site.peer.out)
    site.start(umask=0o027).publish(private=True)
    site.publish()
    assert site.can_read("about")


def test_an_open_workshop_goes_on_passing_the_output_folders_group_on(site):
    (site.peer.out / ".kestrel").mkdir()
    for folder in (site.peer.out, site.peer.out / ".kestrel"):
        os.chown(folder, PEER, GUESTS)
        folder.chmod(0o2750)
    site.start(umask=0o027)
    for _ in range(4):
        site.publish()
    assert site.can_read("about", groups=[GUESTS])


def test_new_files_do_not_get_readers_whom_the_output_folder_no_longer_passes_on(site):
    run("setfacl", "-m", "default:user:61002:rx", site.peer.out)
    site.start(umask=0o027)
    run("setfacl", "-k", site.peer.out)
    site.publish()
    assert not site.can_read("about")
    assert sorted(os.listdir(site.peer.out)) == [".kestrel", "_versions", "maps"]


@pytest.mark.parametrize("umask", [0o022, 0o077])
def test_a_default_list_lets_in_only_those_whom_it_names(site, umask):
    run("setfacl", "-m", f"group:{MEDICS}:rx", site.peer.out)
    run("setfacl", "-d", "-m", f"group:{MEDICS}:rx,other::-", site.peer.out)
    site.start(umask=umask)
    for _ in range(2):
        site.publish()
        assert site.can_read("patients/list", groups=[MEDICS])
        assert not site.can_read("patients/list")


def test_a_later_change_to_the_output_folder_reaches_the_next_version(site):
    site.start(umask=0o027).publish()
    os.chown(site.peer.out, PEER, GUESTS)
    site.peer.out.chmod(0o2755)
    run("setfacl", "-d", "-m", "user:61003:rx,user:61004:-", site.peer.out)
    site.publish()
    assert site.can_read("about", user=61003)
    assert site.can_read("about", groups=[GUESTS])
    assert not site.can_read("about", user=61004, groups=[GUESTS, PEER])
    assert CLOSED not in site.peer.log()


def test_a_private_version_does_not_get_the_group_that_the_output_folder_used_to_pass_on(site):
    os.chown(site.peer.out, PEER, GUESTS)
    site.peer.out.chmod(0o2755)
    site.start(groups=[GUESTS]).publish()
    run("chmod", "g-s", site.peer.out)
    site.publish(private=True)
    assert [site.access(name) for name in ("", "about")] == [(0o750, PEER), (0o440, PEER)]


def test_the_output_folders_group_and_list_both_count_although_the_peer_is_no_member(site):
    os.chown(site.peer.out, PEER, GUESTS)
    site.peer.out.chmod(0o2755)
    run("setfacl", "-d", "-m", "user:61003:rx", site.peer.out)
    site.start(umask=0o027)
    for _ in range(2):
        site.publish()
        assert site.can_read("patients/list", groups=[GUESTS])
        assert site.can_read("patients/list", user=61003)
        assert not site.can_read("patients/list")


def test_a_private_bundle_keeps_its_group_and_can_open_after_the_state_folder_is_lost(site):
    site.start(groups=[MEDICS]).publish(private=True)
    run("chgrp", "-R", MEDICS, site.door)
    assert site.can_read("about", groups=[MEDICS])
    site.lose_state(groups=[MEDICS]).peer.wait_for("complete")
    site.publish(private=True)
    assert site.can_read("about", groups=[MEDICS])
    assert not site.can_read("about", groups=[PEER])
    site.peer.stop()
    site.publish(wait=False)
    site.lose_state().peer.wait_for("complete", version=3)
    assert site.can_read("about")
