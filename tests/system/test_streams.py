"""Networks that pass only TCP, with a real proxy and a real web server. All of it runs in the test's own namespaces."""

import os
import random
import shutil
import socket
import ssl
import subprocess

import pytest
from harness import (
    KESTREL,
    PATIENCE_S,
    events_in,
    expect,
    kestrel,
    known_bug,
    snapshot,
    status_text,
    wait_until,
    write_random,
)
from test_reach import CONTACT, NAT, behind, office_and_router
from test_settings import hours_from_now
from test_uplinks import received, slow_down

BY_TCP = "reaches the fleet by TCP, since UDP does not get through"
FILTER = "table ip wall {{ chain through {{ type filter hook forward priority 0; {} drop; }}; }}"
NGINX = """daemon off; master_process off; pid {0}/pid; events {{}}
http {{
  access_log off; client_body_temp_path {0}; proxy_temp_path {0}; fastcgi_temp_path {0}; uwsgi_temp_path {0};
  scgi_temp_path {0};
  server {{
    listen 8443 ssl; ssl_certificate {0}/own.pem; ssl_certificate_key {0}/own.key;
    location /kestrel {{
      proxy_pass https://127.0.0.1:7443;
      proxy_http_version 1.1;
      proxy_set_header Upgrade $http_upgrade;
      proxy_set_header Connection upgrade;
      proxy_set_header X-Forwarded-For $remote_addr;
    }}
  }}
}}"""

TUNNEL = """import socket, threading
def copy(source, sink):
    while piece := source.recv(4096):
        sink.sendall(piece)
with socket.create_server(("127.0.0.1", 7443)) as server:
    while True:
        ends = server.accept()[0], socket.create_connection(("198.51.100.1", 443))
        for pair in ends, ends[::-1]:
            threading.Thread(target=copy, args=pair).start()
"""


class World:
    """An office, and a field network behind a router that passes no UDP."""

    def __init__(self, fleet, lab, folder):
        self.fleet, self.folder, self.servers = fleet, folder, []
        self.office, self.router = office_and_router(lab)
        self.router.nft(NAT.format(rule="oifname wan masquerade;"))
        self.router.nft(FILTER.format("ip protocol udp"))
        self.field = behind(lab, self.router)
        self.bundle = write_random(folder / "maps.bin", 3_000_000)

    def source(self, listen_tcp="443"):
        source = self.fleet.machine()
        source.publish(self.bundle)
        return self.office.start(source, "--no-lan", "--site", "hq", "--listen-tcp", listen_tcp)

    def laptop(self, *options, peers=(CONTACT,), **variables):
        laptop = self.fleet.machine()
        command = laptop.command("--no-lan", "--site", "camp", *options, peers=peers, listen="0.0.0.0:0")
        laptop.launch([*self.field.enter, *command], env=os.environ | variables)
        return laptop

    def serve(self, namespace, port, *command):
        program = shutil.which(command[0], path=f"{os.defpath}:/usr/sbin") or pytest.skip(f"needs {command[0]}")
        self.servers.append(subprocess.Popen([*namespace.enter, program, *map(str, command[1:])]))
        wait_until(lambda: f":{port} " in namespace.run("ss", "-Hltn"), command[0])

    def assert_delivered(self, laptop, **fields):
        laptop.wait_for("complete", **fields)
        assert snapshot(laptop.out / "maps") == snapshot(self.bundle)


@pytest.fixture
def world(fleet, lab, tmp_path):
    made = World(fleet, lab, tmp_path)
    yield made
    for server in made.servers:
        server.kill()
        server.wait()


def test_a_laptop_gets_through_with_no_option_and_returns_to_udp(world):
    source, laptop = world.source(), world.laptop()
    world.assert_delivered(laptop)
    assert laptop.events("progress")[-1]["way_in"] == "tcp"
    wait_until(lambda: BY_TCP in status_text(laptop), "status to name the way in")

    world.router.nft("delete table ip wall")
    world.router.nft(FILTER.format("ip protocol tcp"))
    source.stop()
    source.publish(write_random(world.bundle, 3_000_000, seed=2))
    world.office.start(source, "--no-lan", "--site", "hq")
    world.assert_delivered(laptop, version=2)
    assert laptop.events("progress")[-1]["way_in"] == "udp"


def test_a_first_contact_passes_on_a_trial_between_two_laptops_that_have_only_tcp(world):
    world.field.nft("table ip wall { chain out { type filter hook output priority 0; ip protocol udp drop; }; }")
    office = world.source()
    publisher, canary = world.laptop(), world.laptop()
    orders = write_random(world.folder / "orders.bin", 2_000_000, seed=2)
    publisher.wait_for("complete")
    publisher.publish(orders, "orders", "--to", canary.folder.name)
    canary.wait_for("complete", name="orders")
    assert snapshot(canary.out / "orders") == snapshot(orders)
    assert not (office.out / "orders").exists()


def bytes_for_a_trial_by_the_office(world, size, edit):
    """The office holds the version before."""
    world.field.nft("table ip wall { chain out { type filter hook output priority 0; ip protocol udp drop; }; }")
    office = world.source()
    publisher, canary = world.laptop(), world.laptop()
    orders = write_random(world.folder / "orders.bin", size, seed=2)
    publisher.wait_for("complete")
    publisher.publish(orders, "orders")
    for machine in (office, canary):
        machine.wait_for("complete", name="orders")
    canary.wait_for("complete", name="maps")
    orders.write_bytes(edit(orders.read_bytes()))
    before = received(world.field, "lan")
    publisher.publish(orders, "orders", "--to", canary.folder.name)
    canary.wait_for("complete", name="orders", version=2)
    assert snapshot(canary.out / "orders") == snapshot(orders)
    return received(world.field, "lan") - before


def test_also_a_trial_with_a_patch_for_the_version_that_it_holds(world):
    bytes_for_a_trial_by_the_office(world, 4_000_000, lambda old: random.Random(3).randbytes(200_000) + old[200_000:])


@known_bug("a machine that passes on another's trial does not pass on its patch")
def test_and_that_patch_is_passed_on(world):
    def edit_all_over(old):
        new = bytearray(old)
        new[::2000] = bytes(len(new[::2000]))
        return new

    expect(bytes_for_a_trial_by_the_office(world, 1_000_000, edit_all_over) < 500_000, "the whole file came")


def test_a_laptop_goes_back_to_its_proxy_and_keeps_no_lane_beside_it(world):
    world.source()
    laptop = world.laptop("--proxy", "192.168.1.1:3128")
    world.assert_delivered(laptop)
    settings = world.folder / "tinyproxy.conf"
    settings.write_text("Port 3128\nListen 192.168.1.1\nConnectPort 443\nLogLevel Error\n")
    world.serve(world.router, 3128, "tinyproxy", "-d", "-c", settings)

    def goes_only_by_proxy():
        lanes = world.field.run("ss", "-Htn", "state", "established")
        return ":3128" in lanes and ":443 " not in lanes.replace("\n", " ")

    wait_until(goes_only_by_proxy, "its direct lanes to close")


def test_all_lanes_lead_to_one_of_the_first_contacts_that_share_a_name(world):
    world.office.ip("address add 198.51.100.9/24 dev wan")
    world.source("198.51.100.1:443")
    other = world.fleet.machine()
    world.office.start(other, "--no-lan", "--listen-tcp", "198.51.100.9:443", peers=[CONTACT], listen="[::]:7401")
    other.wait_for("complete")
    hosts = world.folder / "hosts"
    hosts.write_text("198.51.100.1 hq.test\n198.51.100.9 hq.test\n")
    with_hosts = ["unshare", "-m", "sh", "-c", f'mount --bind {hosts} /etc/hosts && exec "$@"', "sh"]
    laptop = world.fleet.machine()
    command = laptop.command("--no-lan", "--site", "camp", peers=["hq.test"], listen="0.0.0.0:0")
    laptop.launch([*world.field.enter, *with_hosts, *command], env=os.environ | {"RESOLV_MULTI": "on"})
    world.assert_delivered(laptop)

    def reaches_one():
        return (
            len({line.split()[3] for line in world.field.run("ss", "-Htn", "state", "established").splitlines()}) == 1
        )

    wait_until(reaches_one, "its lanes to lead to one address")


def assert_is_held_back(laptop):
    laptop.wait_for("listening")
    wait_until(lambda: laptop.events("complete") or "spent the allowance" in status_text(laptop), "an outcome")
    assert not laptop.events("complete")


def test_an_allowance_holds_through_a_tunnel_on_the_laptop(world):
    world.source()
    world.serve(world.field, 7443, "python3", "-c", TUNNEL)
    way = ["--stream", "https://127.0.0.1:7443"]
    laptop = world.laptop(*way, "--metered", "lan", "--allowance", "1MB/day", peers=())
    assert_is_held_back(laptop)


def test_also_through_a_proxy_on_the_lan_to_a_first_contact_that_is_near(world):
    world.source()
    settings = world.folder / "tinyproxy.conf"
    settings.write_text("Port 3128\nListen 192.168.1.1\nConnectPort 443\nLogLevel Error\n")
    world.serve(world.router, 3128, "tinyproxy", "-d", "-c", settings)
    laptop = world.fleet.machine()
    options = ["--no-lan", "--proxy", "192.168.1.1:3128", "--metered", "lan", "--allowance", "1MB/day"]
    world.field.start(laptop, *options, peers=[CONTACT])
    assert_is_held_back(laptop)


@known_bug("with no peer on the machine, a command reaches the fleet only by UDP")
def test_the_fleet_can_be_asked_by_tcp_alone(world):
    world.source()
    places = ["--config", "/dev/null", "--fleet", world.fleet.file, "--state", world.folder / "asker"]
    command = [*world.field.enter, KESTREL, "fleet", *places, "--peer", CONTACT, "--json"]
    answer = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False).stdout
    expect(events_in(answer, "fleet")[-1]["reached"], "no peer has answered")


def test_a_run_by_tcp_alone_ends_with_success(world):
    world.source()
    laptop = world.laptop("--exit-when-complete")
    assert laptop.wait_for_exit() == 0
    world.assert_delivered(laptop)


def test_through_a_proxy_that_wants_a_password(world):
    world.source()
    world.router.nft(FILTER.format("ip protocol tcp"))
    settings = world.folder / "tinyproxy.conf"
    settings.write_text("Port 3128\nListen 192.168.1.1\nConnectPort 443\nBasicAuth nurse a-b\nLogLevel Error\n")
    world.serve(world.router, 3128, "tinyproxy", "-d", "-c", settings)
    right, wrong = "http://nurse:a%2Db@192.168.1.1:3128/", "nurse:secret@192.168.1.1:3128"
    by_variable, by_option = world.laptop(HTTPS_PROXY=right), world.laptop("--proxy", right, HTTPS_PROXY=wrong)
    refused = world.laptop(https_proxy=wrong)
    world.assert_delivered(by_variable)
    world.assert_delivered(by_option)
    refused.wait_for_log("TCP fails to reach 198.51.100.1:443 through the proxy 192.168.1.1:3128: the proxy answers")
    assert "secret" not in refused.log()


def proxy_holds_less_than(limit, world):
    """What the proxy holds when the hours end still crosses the link. This one takes 4 s for each MB."""
    write_random(world.bundle, 20_000_000)
    world.source()
    settings = world.folder / "tinyproxy.conf"
    settings.write_text("Port 3128\nListen 192.168.1.1\nConnectPort 443\nLogLevel Error\n")
    world.serve(world.router, 3128, "tinyproxy", "-d", "-c", settings)
    slow_down(world.router, "lan", "2mbit")
    world.laptop("--proxy", "192.168.1.1:3128", "--hours", hours_from_now(-1, 0.2))
    held = []

    def has_measured():
        taken, passed_on = received(world.router, "wan"), received(world.field, "lan")
        held.append(taken - passed_on)
        return passed_on > 2_500_000 or held[-1] >= limit

    wait_until(has_measured, "a part of the bundle")
    return max(held) < limit


def test_a_laptop_whose_hours_end_soon_leaves_only_seconds_of_data_in_a_proxy(world):
    assert proxy_holds_less_than(1_500_000, world)


@known_bug("a laptop asks for 3 s of data until its hours have ended")
def test_and_not_even_one(world):
    expect(proxy_holds_less_than(250_000, world), "over a second of data would come after the hours")


def test_a_host_in_no_proxy_is_dialled_directly(world):
    world.source()
    world.assert_delivered(world.laptop(HTTPS_PROXY="192.168.1.1:9", NO_PROXY="example.org, 198.51.100.1"))


def test_a_push_by_a_url_alone_is_confirmed_by_a_first_contact_that_is_no_publisher(world):
    world.office.start(world.fleet.machine(), "--no-lan", "--site", "hq", "--listen-tcp", "8443")
    server, way = world.fleet.machine(), ["--stream", "https://198.51.100.1:8443/files"]
    kestrel("publish", world.bundle, "--name", "maps", "--push", *server.places[:6], *way, under=world.field.enter)


def test_behind_nginx_at_another_port(world):
    world.source("127.0.0.1:7443")
    make = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=hq -keyout own.key -out own.pem"
    subprocess.run(make.split(), cwd=world.folder, check=True, capture_output=True)
    (world.folder / "nginx.conf").write_text(NGINX.format(world.folder))
    world.serve(world.office, 8443, "nginx", "-e", "stderr", "-c", world.folder / "nginx.conf")
    laptop = world.laptop("--stream", " HTTPS://198.51.100.1:8443/ ", "--exit-when-complete", peers=())
    assert laptop.wait_for_exit() == 0
    world.assert_delivered(laptop)


def test_strangers_hold_little_and_keep_no_member_out(fleet, make_fleet, tmp_path):
    bundle = write_random(tmp_path / "maps.bin", 200_000)
    source = fleet.source(bundle, "--listen-tcp", "127.0.0.1:0")
    address = source.wait_for("listening")["tcp_address"]
    place = ("127.0.0.1", int(address.rpartition(":")[2]))
    outsider = make_fleet().machine().start("--stream", address)

    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    upgrade = b"GET / HTTP/1.1\r\nHost: a\r\nConnection: upgrade\r\nUpgrade: websocket\r\n"
    for request in [b"GET / HTTP/1.1\r\n\r\n", upgrade + b"\r\n", upgrade + b"Kestrel-Stream: 00\r\n\r\n"]:
        with tls.wrap_socket(socket.create_connection(place)) as caller:
            caller.sendall(request)
            assert caller.recv(100).startswith(b"HTTP/1.1 403")

    silent = [socket.create_connection(place, source_address=("127.0.0.2", 0)) for _ in range(600)]
    assert silent[300].recv(1) == b""
    assert len(os.listdir(f"/proc/{source.process.pid}/fd")) < 400
    laptop = fleet.machine().start("--stream", address)
    laptop.wait_for("complete")
    assert snapshot(laptop.out / "maps") == snapshot(bundle)
    outsider.wait_for_log("it answers HTTP 403")
    for caller in silent:
        caller.close()


@pytest.mark.parametrize(
    ("option", "value", "message"),
    [
        ("--stream", "http://hq.invalid", "give a URL such as"),
        ("--proxy", "socks5://proxy.invalid:1080", "give an HTTP proxy"),
        ("--listen-tcp", "192.0.2.7:443", "cannot listen on TCP"),
    ],
)
def test_a_wrong_option_is_explained(fleet, option, value, message):
    assert message in kestrel(*fleet.machine().command(option, value)[1:], code=2).stderr
