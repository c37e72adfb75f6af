"""Access is what was signed, less what the machine's owner has closed: no update, repair or import lets in anyone who
was shut out. These tests need root."""

import os
import shutil
import signal
import stat
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import KESTREL, Fleet, kestrel, wait_until, write_random
from mounted import mounted, run

PEER, MEDICS, GUESTS = 61001, 61100, 61200


@pytest.fixture
def site():
    """A fleet in a folder that every user may enter."""
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o755)
        made = Site(Path(folder))
        yield made
        made.fleet.close()


class Site:
    def __init__(self, folder):
        self.folder, self.files, self.version = folder, folder / "files", 0
        self.fleet = Fleet(folder / "fleet")
        self.program = shutil.copy(KESTREL, folder)
        self.source, self.peer = self.fleet.machine(), self.fleet.machine()
        run("chmod", "-R", "a+rX", self.fleet.folder)  # before a peer makes temporary files there
        self.source.start()
        self.peer.state.mkdir()
        self.peer.out.mkdir()
        run("chown", "-R", f"{PEER}:{PEER}", self.peer.folder)
        self.top = self.peer.out / "maps"

    def start(self, groups=(), umask=0o022, under=(), options=()):
        user = ["setpriv", f"--reuid={PEER}", f"--regid={PEER}", "--groups=" + ",".join(map(str, [PEER, *groups]))]
        self.peer.launch(
            [*under, *user, self.program, *self.peer.command(*options, peers=[self.source])[1:]], umask=umask
        )
        self.peer.wait_for("listening")
        return self

    def publish(self, private=False, names=("about", "patients/list"), wait=True):
        """Every file is new in each version."""
        self.version += 1
        files = self.folder / f"v{self.version}"
        for name in names:
            write_random(files / name, 1000, f"{name} {self.version}")
        run("chmod", "-R", "o-rwx" if private else "a+rX", files)
        self.source.publish(files, "maps", "--allow-shrink")
        if wait:
            self.peer.wait_for("complete", version=self.version)

    def restart_without_access_records(self, **options):
        """Earlier releases kept none."""
        self.peer.stop()
        shutil.rmtree(self.peer.state / "access")
        run("rm", "-rf", self.peer.out / ".kestrel/access")
        return self.start(**options)

    def change_and_be_seen(self, *command, bundle="maps"):
        record = self.peer.state / f"access/{bundle}.record"
        before = record.read_bytes()
        run(*command)
        wait_until(lambda: record.read_bytes() != before, "the peer's next look")

    def lose_state(self, **options):
        self.peer.stop()
        run("find", self.peer.state, "-mindepth", "1", "-delete")
        return self.start(**options)

    def access(self, name=""):
        found = (self.top / name).stat()
        return stat.S_IMODE(found.st_mode) & 0o777, found.st_gid

    def can_read(self, name, user=61002, groups=()):
        reader = {"user": user, "group": user, "extra_groups": list(groups)}
        return subprocess.run(["cat", self.top / name], capture_output=True, check=False, **reader).returncode == 0


def test_what_the_owner_closed_stays_closed_after_a_private_version_and_the_rest_opens(site):
    site.start().publish()
    run("chmod", "-R", "o-rwx", site.top / "patients")
    site.publish(private=True)
    site.publish(private=True)
    site.peer.stop()
    site.start().publish()
    modes = {name: site.access(name)[0] for name in ("", "about", "patients", "patients/list")}
    assert modes == {"": 0o755, "about": 0o444, "patients": 0o750, "patients/list": 0o440}


def test_a_closed_folder_stays_closed_when_it_skips_a_version(site):
    site.start().publish()
    (site.top / "patients").chmod(0o750)
    site.publish(names=["about"])
    site.publish()
    assert site.access("patients")[0] == 0o750
    (site.top / "patients").chmod(0o755)  # which the owner may undo
    site.publish()
    assert site.can_read("patients/list")


def test_a_closed_folder_stays_closed_after_a_withdrawal(site):
    site.start().publish()
    site.peer.stop()
    (site.top / "patients").chmod(0o750)
    kestrel("withdraw", "maps", "--key", site.fleet.key, *site.source.places[:6])
    site.version += 1
    site.start().peer.wait_for("withdrawn")
    site.publish()
    assert site.access("patients")[0] == 0o750


def test_a_closed_file_that_was_removed_comes_back_closed(site):
    site.start().publish()
    site.change_and_be_seen("chmod", "440", site.top / "about")
    (site.top / "about").unlink()
    wait_until((site.top / "about").exists, "the repair")
    assert site.access("about")[0] == 0o440


def test_a_user_whom_an_access_list_shuts_out_stays_out(site):
    site.start().publish()
    run("setfacl", "-m", "user:61002:-", site.top / "patients/list")
    for private in (False, True, False):
        site.publish(private)
        assert not site.can_read("patients/list", groups=[PEER])
        assert site.can_read("patients/list", user=61003, groups=[PEER])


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


def test_a_grant_that_is_taken_back_during_a_private_version_stays_away(site):
    site.start(umask=0o027).publish(private=True)
    run("setfacl", "-R", "-m", "user:61002:rX", site.top)
    site.publish(private=True)
    assert site.can_read("about")
    run("setfacl", "-R", "-x", "user:61002", site.top)
    site.publish()
    assert not site.can_read("about")


@pytest.mark.parametrize("published_meanwhile", [False, True])
def test_a_public_version_is_open_after_a_private_one_whose_output_folder_was_renamed(site, published_meanwhile):
    site.start().publish(private=True)
    site.peer.stop()
    site.peer.out = site.peer.out.rename(site.peer.folder / "renamed")
    site.top = site.peer.out / "maps"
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
    run("chgrp", "-R", MEDICS, site.top)
    write_random(site.folder / "roots", 10).replace(site.top / "about")
    site.peer.wait_for_log("is now kept as")
    assert site.can_read("about", groups=[MEDICS])
    site.publish(private=True, names=["about", "patients/list", "patients/new"])
    assert {site.access(path)[1] for path in site.top.rglob("*")} == {MEDICS}


def test_a_group_that_the_peer_is_not_in_is_not_replaced_by_its_own(site):
    site.start().publish(private=True)
    run("chgrp", "-R", MEDICS, site.top / "patients")
    site.publish(private=True)
    assert site.can_read("about", groups=[PEER])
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
    run("chgrp", "-R", MEDICS, site.top)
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


def test_a_closed_file_comes_back_closed_after_the_state_folder_is_lost(site):
    site.start().publish()
    site.change_and_be_seen("chmod", "440", site.top / "about")
    site.peer.stop()
    (site.top / "about").unlink()
    run("find", site.peer.state, "-mindepth", "1", "-delete")
    site.start().peer.wait_for("complete")
    assert not site.can_read("about")


def test_a_reader_who_was_taken_off_the_output_folders_list_for_one_file_stays_off(site):
    run("setfacl", "-m", "user:61002:rx,default:user:61002:rx", site.peer.out)
    site.start(umask=0o027).publish()
    run("setfacl", "-b", site.top / "about")
    site.publish(names=["patients/list"])
    for private in (True, False):
        site.publish(private)
    assert site.can_read("patients/list")
    assert not site.can_read("about")


def test_new_files_do_not_get_readers_whom_the_output_folder_no_longer_passes_on(site):
    run("setfacl", "-m", "default:user:61002:rx", site.peer.out)
    site.start(umask=0o027)
    run("setfacl", "-k", site.peer.out)
    site.publish()
    assert not site.can_read("about")
    assert sorted(os.listdir(site.peer.out)) == [".kestrel", "maps"]


def test_an_update_takes_away_the_readers_that_a_private_bundle_inherited_in_an_earlier_release(site):
    os.chown(site.peer.out, PEER, GUESTS)
    site.peer.out.chmod(0o2755)
    run("setfacl", "-m", "default:user:61003:rx", site.peer.out)
    site.start(groups=[GUESTS]).publish(private=True)
    site.peer.stop()
    run("chgrp", "-R", GUESTS, site.top)  # as that release left it
    run("setfacl", "-R", "-m", "user:61003:rx,user:61004:rx,mask::rX", site.top)
    site.restart_without_access_records(groups=[GUESTS])
    site.publish(private=True)
    assert not site.can_read("about", groups=[GUESTS])
    assert not site.can_read("about", user=61003)
    assert site.can_read("about", user=61004)
    assert "give them access again" in site.peer.log()

    site.publish(private=True)
    run("chgrp", "-R", GUESTS, site.top)
    site.publish(private=True)
    assert site.can_read("about", groups=[GUESTS])


def test_closing_a_bundle_closes_the_update_that_is_being_fetched(site):
    site.start().publish()
    site.peer.stop()
    shutil.copytree(site.folder / "v1", site.files)
    site.source.publish(write_random(site.files / "tiles", 8_000_000).parent)
    site.start(options=["--link-rate", "100kbit"])
    [staged] = wait_until(lambda: list(site.peer.out.glob(".kestrel/maps@*/about")))
    site.top.chmod(0o700)
    assert not site.can_read(staged)


@pytest.mark.parametrize("umask", [0o022, 0o077])
def test_a_default_list_lets_in_only_those_whom_it_names(site, umask):
    run("setfacl", "-m", f"group:{MEDICS}:rx", site.peer.out)
    run("setfacl", "-d", "-m", f"group:{MEDICS}:rx,other::-", site.peer.out)
    site.start(umask=umask)
    for _ in range(2):
        site.publish()
        assert site.can_read("patients/list", groups=[MEDICS])
        assert not site.can_read("patients/list")


def test_a_later_change_to_the_output_folder_reaches_the_next_version_but_opens_nothing_that_is_closed(site):
    site.start(umask=0o027).publish()
    (site.top / "patients").chmod(0o700)
    os.chown(site.peer.out, PEER, GUESTS)
    site.peer.out.chmod(0o2755)
    run("setfacl", "-d", "-m", "user:61003:rx,user:61004:-", site.peer.out)
    site.publish()
    assert site.can_read("about", user=61003)
    assert site.can_read("about", groups=[GUESTS])
    assert not site.can_read("about", user=61004, groups=[GUESTS, PEER])
    assert not site.can_read("patients/list", user=61003, groups=[GUESTS])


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


def test_a_denial_outlasts_a_save_by_the_peers_own_user(site):
    site.start().publish()
    site.change_and_be_seen("setfacl", "-m", "user:61002:-", site.top / "about")
    os.chown(saved := write_random(site.folder / "saved", 10), PEER, PEER)
    saved.replace(site.top / "about")
    site.peer.wait_for_log("is now kept as")
    assert not site.can_read("about")
    site.publish()
    assert not site.can_read("about")
    assert site.can_read("about", user=61003)


def test_a_bundle_whose_name_ends_in_new_has_a_record_of_its_own(site):
    site.start().publish()
    other = site.peer.out / "maps.new"
    site.source.publish(site.folder / "v1", "maps.new")
    site.peer.wait_for("complete", name="maps.new")
    other.chmod(0o700)
    kestrel("withdraw", "maps.new", "--key", site.fleet.key, *site.source.places[:6])
    site.peer.wait_for("withdrawn")
    site.publish(private=True)
    site.source.publish(site.folder / "v1", "maps.new", "--allow-shrink")
    site.peer.wait_for("complete", name="maps.new", version=3)
    assert not site.can_read(other / "about")


def test_a_private_bundle_keeps_its_readers_and_can_open_after_the_state_folder_is_lost(site):
    site.start().publish(private=True)
    run("setfacl", "-R", "-m", "user:61003:rX", site.top)
    site.lose_state().publish(private=True)
    assert site.can_read("about", user=61003)
    assert not site.can_read("about")
    site.peer.stop()
    site.publish(wait=False)
    site.lose_state().peer.wait_for("complete", version=3)
    assert site.can_read("about")


def test_an_earlier_releases_private_first_version_opens_with_a_public_one(site):
    site.start().publish(private=True)
    (site.top / "patients").chmod(0o700)
    site.restart_without_access_records().publish()
    assert site.can_read("about")
    assert not site.can_read("patients/list")


@pytest.mark.parametrize("private_versions", [1, 2])
def test_only_what_was_closed_before_an_earlier_releases_private_version_stays_closed(site, private_versions):
    site.start().publish()
    (site.top / "patients").chmod(0o750)
    for _ in range(private_versions):
        site.publish(private=True)
    site.restart_without_access_records()
    wait_until((site.peer.state / "access/maps.record").exists, "the peer's first look")
    site.publish()
    assert not site.can_read("patients/list")
    assert site.can_read("about") or private_versions == 2


def test_a_grant_on_the_undated_files_of_the_first_release_lasts(site):
    site.start(umask=0o027).publish()
    run("touch", "--date=@1700000000.5", site.top / "about")
    site.restart_without_access_records(umask=0o027)
    wait_until((site.peer.state / "access/maps.record").exists, "the peer's first look")
    run("setfacl", "-R", "-m", "user:61002:rX", site.top)
    site.publish()
    assert site.can_read("about")
