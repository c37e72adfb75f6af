"""No visitor of the page can fill the peer's memory, or keep the others out."""

import contextlib
import socket

import pytest
from harness import PATIENCE_S, write_random
from watching import OPENER

REQUEST = b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n"


@pytest.fixture
def place(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "maps", 1000), "--http", "127.0.0.1:0")
    return "127.0.0.1", int(source.wait_for("http")["url"].rstrip("/").rpartition(":")[2])


def test_requests_whose_replies_are_not_read_are_not_hoarded(place):
    with socket.create_connection(place, PATIENCE_S) as visitor, pytest.raises(ConnectionError):
        visitor.sendall(REQUEST * 2_000_000)


def test_silent_visitors_give_way(place):
    with contextlib.ExitStack() as stack:
        first, *_ = [stack.enter_context(socket.create_connection(place, PATIENCE_S)) for _ in range(150)]
        with OPENER.open(f"http://127.0.0.1:{place[1]}/metrics", timeout=PATIENCE_S) as reply:
            assert b"kestrel_" in reply.read()
            assert reply.headers["Connection"] == "close"
        assert first.recv(1) == b""
