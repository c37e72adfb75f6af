"""No request to a peer's two web servers can hang or bloat it, and a crowd is served in turn."""

import http.client
import re
import socket
from contextlib import ExitStack, suppress
from urllib.parse import urlsplit

import pytest
from harness import PATIENCE_S, wait_until, write_random
from test_served_files import LONG, SERVE, as_publisher, ask, get, port_of


@pytest.fixture
def office(fleet, tmp_path):
    return fleet.source(write_random(tmp_path / "maps", LONG), "--name", "office", "--http", "0", *SERVE)


def page_port(machine):
    return urlsplit(machine.wait_for("http")["url"]).port


def send(machine, method, path, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", page_port(machine), timeout=PATIENCE_S)
    connection.request(method, path, body)
    return connection.getresponse()


@pytest.mark.parametrize("port", [port_of, page_port])
def test_a_chunk_with_no_end_is_cut_off(office, port):
    with socket.create_connection(("127.0.0.1", port(office)), PATIENCE_S) as client, suppress(ConnectionError):
        client.sendall(b"GET / HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n" + b"a" * 1_200_000)
        assert client.recv(100) == b""
    assert all(get(office, "/maps", Range="bytes=0-0")[0] == 206 for _ in range(200))
    assert office.stop() == 0


def test_a_reader_that_closes_its_sending_half_gets_the_whole_file(office):
    with socket.create_connection(("127.0.0.1", port_of(office)), PATIENCE_S) as client:
        client.sendall(b"GET /maps HTTP/1.0\r\nHost: localhost\r\n\r\n")
        client.shutdown(socket.SHUT_WR)
        with client.makefile("rb") as reply:
            assert len(reply.read().partition(b"\r\n\r\n")[2]) == LONG


def test_a_roster_that_comes_with_a_get_is_not_passed_over(office):
    with send(office, "GET", "/fleet.json?expect=1", b"office\nlost\n") as reply:
        assert reply.status == 400 and b"POST" in reply.read()


def test_a_roster_with_an_impossible_name_is_refused(office):
    with send(office, "POST", "/fleet.json", b"\\" * 1_000_000) as reply:
        assert reply.status == 400 and len(reply.read()) < 200


def test_answers_that_nobody_takes_do_not_pile_up(office):
    roster = b"".join(b"\\" * 240 + b"%d\n" % number for number in range(4000))
    with ExitStack() as replies:
        statuses = (replies.enter_context(send(office, "POST", "/fleet.json", roster)).status for _ in range(60))
        assert next(statuses) == 200 and 503 in statuses
        assert replies.enter_context(send(office, "GET", "/metrics")).status == 200
    wait_until(lambda: send(office, "POST", "/fleet.json", b"office").status == 200, "room for a roster")


def test_a_newcomer_displaces_one_stalled_reader_and_no_more(office):
    with ExitStack() as replies:
        stalled = [replies.enter_context(ask(office, "/maps")) for _ in range(128)]
        assert get(office, "/maps", Range="bytes=0-0")[0] == 206
        whole = 0
        for reply in stalled:
            with suppress(http.client.IncompleteRead, ConnectionError):
                whole += len(reply.read()) == LONG
        assert whole >= 127


def test_metrics_call_a_dropped_version_untrusted(fleet, office, tmp_path):
    laptop = fleet.machine().start("--http", "0", peers=[office])
    laptop.wait_for("complete")
    recovery = fleet.key.with_name("recovery.key")
    as_publisher(laptop, "key", "replace", tmp_path / "new.key", "--recovery", recovery, "--drop", "maps")

    def state():
        with send(laptop, "GET", "/metrics") as reply:
            found = re.search(r'kestrel_bundle_state\{bundle="maps",state="(\w+)"', reply.read().decode())
        return found and found[1] != "verified" and found[1]

    assert wait_until(state) == "untrusted"
    laptop.stop()
    laptop.start("--http", "0")
    assert wait_until(state) == "untrusted"
