"""--serve-files gives any device the signed bytes of the bundles that --serve names, and nothing else."""

import http.client
import os
import socket
import subprocess

import pytest
from browser import Browser
from harness import PATIENCE_S, kestrel, wait_until, write_random, write_tree

LONG = 6_000_000  # more than the sockets between a server and its reader hold
SERVE = ("--serve-files", "127.0.0.1:0", "--serve", "maps*")


def port_of(machine):
    return machine.wait_for("serving_files")["port"]


def ask(machine, path, method="GET", **headers):
    connection = http.client.HTTPConnection("127.0.0.1", port_of(machine), timeout=PATIENCE_S)
    connection.request(method, path, headers={name.replace("_", "-"): value for name, value in headers.items()})
    return connection.getresponse()


def get(machine, path, **headers):
    with ask(machine, path, **headers) as reply:
        return reply.status, reply.read()


def curl(*arguments, under=()):
    command = [*under, "curl", "--silent", "--noproxy", "*", "--path-as-is", "--globoff", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, timeout=PATIENCE_S, check=True).stdout


def as_publisher(source, *words):
    kestrel(*words, "--config", "/dev/null", "--fleet", source.fleet.file, "--state", source.state)


@pytest.fixture
def camp(fleet, tmp_path):
    """Makes a source and a laptop that serves its copy. Gives the published folder too."""

    def make(size=600_000, add=lambda folder: None):
        folder = write_tree(tmp_path / "maps", size)
        add(folder)
        source = fleet.source(folder, *SERVE)
        laptop = fleet.machine().start(*SERVE, peers=[source])
        laptop.wait_for("complete")
        return folder, source, laptop

    return make


def test_files_come_whole_by_ranges_and_with_their_types(camp, tmp_path):
    folder, source, laptop = camp()
    north = (folder / "maps/north.bin").read_bytes()
    for machine in [source, laptop]:
        assert get(machine, "/maps/maps/north.bin") == get(machine, "/maps/latest") == (200, north)
    assert get(laptop, "/maps/empty") == (200, b"")
    for asked, part in [("0-0", north[:1]), ("131000-400000", north[131000:400001]), ("-5", north[-5:])]:
        assert get(laptop, "/maps/latest", Range=f"bytes={asked}") == (206, part)
    assert get(laptop, "/maps/latest", Range=f"bytes=599990-{'9' * 30}") == (206, north[-10:])
    for ignored in ["bytes=5-2", "bytes=0-1,5-6", "bytes=-", "lines=1-2"]:
        assert get(laptop, "/maps/latest", Range=ignored) == (200, north)
    assert get(laptop, "/maps/latest", Range="bytes=600000-")[0] == 416

    with ask(laptop, "/maps/notes.txt", "HEAD") as head:
        assert (head.headers["Content-Type"], head.headers["Content-Length"]) == ("text/plain; charset=utf-8", "18000")
    assert get(source, "/maps/notes.txt", If_None_Match=head.headers["ETag"]) == (304, b"")
    assert ask(laptop, "/maps/notes.txt", "PUT").status >= 400

    half = tmp_path / "half"
    half.write_bytes(north[:250_001])
    curl("--continue-at", "-", "--output", half, f"http://127.0.0.1:{port_of(laptop)}/maps/maps/north.bin")
    assert half.read_bytes() == north


def test_nothing_outside_the_signed_and_named_trees_is_served(camp, tmp_path):
    folder, source, laptop = camp(add=lambda folder: (folder / "loop").symlink_to("loop"))
    source.publish(write_random(tmp_path / "other", 100), "other")
    write_random(tmp_path / "secret", 100).chmod(0o600)
    source.publish(tmp_path / "secret", "maps-secret")
    source.publish(write_random(tmp_path / "one", 100), "maps.pdf")
    for name in ["other", "maps-secret", "maps.pdf"]:
        laptop.wait_for("complete", name=name)
    (laptop.out / "maps/added").write_text("a user's")
    paths = "/other /maps-secret /maps/added /maps/../other /maps/%2e%2e/other /maps/..%2f..%2fstate/identity"
    paths += " /../state/identity /_versions/maps /.kestrel/lock /maps/notes.txt%00 /maps/loop /maps/latest/x"
    for path in paths.split():
        assert get(laptop, path)[0] == 404, path
    listing = get(laptop, "/")[1]
    assert b"maps.pdf" in listing and b"secret" not in listing and b"other" not in listing
    assert b"added" not in get(laptop, "/maps/")[1]
    assert ask(laptop, "/maps.pdf", "HEAD").headers["Content-Type"] == "application/pdf"
    assert get(laptop, "/maps/notes.txt", Host="elsewhere.example")[0] == 403

    door = laptop.out / "_versions/maps"
    door.chmod(0o750)
    assert get(laptop, "/maps/notes.txt")[0] == get(laptop, "/maps/")[0] == 403
    door.chmod(0o755)
    assert get(laptop, "/maps/notes.txt") == (200, (folder / "notes.txt").read_bytes())
    subprocess.run(["setfacl", "-m", "u:nobody:---", door], check=True)
    assert get(laptop, "/maps/notes.txt")[0] == 403


def test_a_stalled_reader_holds_up_no_update_and_gets_one_version(camp):
    folder, source, laptop = camp(LONG)
    old = (folder / "maps/north.bin").read_bytes()
    with ask(laptop, "/maps/latest") as stalled:
        new = write_random(folder / "maps/north.bin", LONG, seed=2).read_bytes()
        source.publish(folder, "maps", "--allow-shrink")
        laptop.wait_for("complete", version=2)
        tag = stalled.headers["ETag"]
        assert get(laptop, "/maps/latest", Range="bytes=100-", If_Range=tag) == (200, new)
        assert get(laptop, "/maps/latest", If_Match=tag)[0] == 412
        assert stalled.read() == old
    ask(laptop, "/maps/latest").close()
    with ask(laptop, "/maps/latest"):
        assert laptop.stop() == 0


def test_a_withdrawal_ends_a_download(camp):
    _, source, laptop = camp(LONG)
    with ask(source, "/maps/latest") as stalled:  # a publisher's own files stay on its disk
        as_publisher(source, "withdraw", "maps")
        for machine in [source, laptop]:
            machine.wait_for("withdrawn")
            assert get(machine, "/maps/notes.txt")[0] == 404
        with pytest.raises(http.client.IncompleteRead):
            stalled.read()


def test_changed_bytes_are_never_served(camp):
    folder, source, laptop = camp(LONG)
    signed = (folder / "maps/north.bin").read_bytes()
    assert get(laptop, "/maps/latest") == (200, signed)
    assert source.stop() == 0
    with ask(laptop, "/maps/latest") as stalled:
        path = laptop.out / "maps/maps/north.bin"
        before = path.stat()
        path.chmod(0o644)
        with path.open("r+b") as file:
            file.seek(LONG - 10)
            file.write(b"forged")
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
        assert get(laptop, "/maps/latest", Range="bytes=-20")[0] == 503
        with pytest.raises(http.client.IncompleteRead) as cut:
            stalled.read()
        assert signed.startswith(cut.value.partial)
    source.start(peers=[laptop])
    wait_until(lambda: get(laptop, "/maps/latest", Range="bytes=-20") == (206, signed[-20:]), "the repair")


def test_a_browser_follows_the_listing_and_reads_a_map_by_ranges(camp, tmp_path):
    def add_viewer(folder):
        (folder / "<b>ré #1?.html").write_text('<!doctype html><script type="module" src="view.js"></script><p>')
        (folder / "view.js").write_text(
            """const tiles = await Promise.all([0, 300000, 599996].map(async (at) => {
              const reply = await fetch('maps/north.bin', {headers: {Range: `bytes=${at}-${at + 3}`}});
              return `${reply.status}:${new DataView(await reply.arrayBuffer()).getUint32(0)}`;
            }));
            document.querySelector('p').textContent = tiles.join(' ');"""
        )

    folder, _, laptop = camp(add=add_viewer)
    north = (folder / "maps/north.bin").read_bytes()
    tiles = " ".join(f"206:{int.from_bytes(north[at : at + 4], 'big')}" for at in [0, 300000, 599996])
    with Browser(tmp_path / "browser") as browser:
        browser.open(f"http://127.0.0.1:{port_of(laptop)}/")
        for name in ["maps", "<b>ré #1?.html"]:
            browser.open(browser.run("return [...document.links].find((a) => a.text === arguments[0]).href", name))
        assert wait_until(lambda: browser.texts("p")[0]) == tiles


def test_a_port_alone_answers_only_private_addresses_on_its_own_lans(fleet, lab, tmp_path):
    server, visitor = lab.namespace(), lab.namespace()
    server.add_switch("lan", "192.168.7.1/24")
    visitor.plug(server, "lan", "192.168.7.2/24")
    server.ip("address add 198.51.100.1/24 dev lan", "route add 10.9.0.0/16 via 192.168.7.2")
    visitor.ip("address add 198.51.100.2/24 dev eth0", "address add 10.9.0.2/16 dev eth0")
    machine = fleet.machine()
    machine.publish(write_random(tmp_path / "maps", 100))

    def answers(place):
        server.start(machine, "--serve-files", place, "--serve", "maps").wait_for("complete")
        options = ["--output", os.devnull, "--write-out", "%{http_code}", "http://192.168.7.1:8080/maps"]
        codes = [curl("--interface", at, *options, under=visitor.enter) for at in sources]
        machine.stop()
        return list(map(int, codes))

    sources = ["192.168.7.2", "198.51.100.2", "10.9.0.2"]
    assert answers("8080") == [200, 403, 403]
    assert answers("0.0.0.0:8080") == [200, 200, 200]


def test_a_tunnel_is_no_lan_even_within_the_range_of_one(fleet, lab, tmp_path):
    server, visitor = lab.namespace(), lab.namespace()
    server.add_switch("lan", "10.0.0.1/8")
    visitor.plug(server, "lan", "10.0.0.2/24")
    for end, host, far in (server, 1, 2), (visitor, 2, 1):
        end.ip(
            f"link add vpn up type vxlan id 1 dstport 4789 remote 10.0.0.{far}", f"address add 10.8.0.{host}/24 dev vpn"
        )
    machine = fleet.machine()
    machine.publish(write_random(tmp_path / "maps", 100))
    server.start(machine, "--serve-files", "8080", "--serve", "maps").wait_for("complete")
    options = ["--output", os.devnull, "--write-out", "%{http_code}"]
    codes = [curl(*options, f"http://{at}:8080/maps", under=visitor.enter) for at in ("10.0.0.1", "10.8.0.1")]
    assert list(map(int, codes)) == [200, 403]


@pytest.mark.parametrize("options", [SERVE[:2], SERVE[2:]])
def test_each_option_needs_the_other(fleet, options):
    assert "go together" in kestrel(*fleet.machine().command(*options)[1:], code=2).stderr


def test_a_version_whose_key_is_replaced_is_no_longer_served(camp, tmp_path):
    _, source, laptop = camp(LONG)
    recovery = source.fleet.key.with_name("recovery.key")
    with ask(source, "/maps/latest") as stalled:
        as_publisher(laptop, "key", "replace", tmp_path / "new.key", "--recovery", recovery, "--drop", "maps")
        for machine in [source, laptop]:
            wait_until(lambda machine=machine: get(machine, "/maps/notes.txt")[0] == 404, "the refusal")
        with pytest.raises(http.client.IncompleteRead):
            stalled.read()


def test_the_other_files_are_served_while_one_awaits_its_repair(camp):
    folder, source, laptop = camp(LONG)
    assert source.stop() == laptop.stop() == 0
    path = laptop.out / "maps/maps/north.bin"
    path.chmod(0o644)
    with path.open("r+b") as file:
        file.write(b"forged")
    laptop.start(*SERVE).wait_for_log("differs from what was signed")
    wait_until(lambda: get(laptop, "/maps/notes.txt")[0] != 503, "the server to hear of the bundle")  # nobody repairs
    assert get(laptop, "/maps/notes.txt") == (200, (folder / "notes.txt").read_bytes())
    assert get(laptop, "/maps/maps/north.bin")[0] == 503


def test_a_bundle_whose_share_hangs_stops_no_other(fleet, barrier, tmp_path):
    source = fleet.source(write_random(tmp_path / "far", 1000), *SERVE, name="maps-far", env=barrier.env())
    source.publish(write_random(tmp_path / "near", 1000, seed=2), "maps-near")
    wait_until(lambda: get(source, "/maps-near")[0] == 200, "both to be served")
    with (
        barrier.before("read", tmp_path / "far") as hung,
        socket.create_connection(("127.0.0.1", port_of(source))) as far,
        socket.create_connection(("127.0.0.1", port_of(source))) as near,
    ):
        far.sendall(b"GET /maps-far HTTP/1.0\r\nHost: localhost\r\n\r\n")
        hung.wait()
        near.sendall(b"GET /maps-near HTTP/1.0\r\nHost: localhost\r\n\r\n")
        near.settimeout(PATIENCE_S)
        assert b" 200 " in near.recv(100)
        assert source.stop() == 0
