"""Holds a download at a chosen point, by dropping its packets until the test releases them.

    with HeldLink(source, 500_000) as link:
        laptop.start(peers=[link]).wait_for("progress", lambda event: event["saved_bytes"])
        ...  # however long this takes, no more than 500 kB have come
        link.release()
        laptop.wait_for("complete")

The peers stay connected, and news, reports and the fleet's view still cross. A third peer that is connected to both
ends could tell the laptop the source's own address, or serve it, so put every receiver behind the link.
"""

import math
import selectors
import socket
import threading

from harness import wait_until

DATA_BYTES_MIN = 1000  # only the packets of a bundle's index and files are this large
DATA_BYTES = 1376
# A peer takes a hold for a narrow path, and in the end cuts each packet into two or three slices of about one length.
SLICE_BYTES_MIN = 400
SLICE_LENGTHS = "485-515, 572-607"  # with UDP's header
BUFFER_BYTES = 4 << 20


def loopback_socket():
    made = socket.socket(type=socket.SOCK_DGRAM)
    made.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
    made.bind(("127.0.0.1", 0))
    return made


class HeldLink:
    """A relay on loopback to the Machine `source`, at whatever address that has now. Give it as one of `peers`.

    It passes `allowance` bytes of the source's data packets, to all receivers together. Those include headers, the
    index and packets that add nothing, so wait for clearly less progress than that, with wait_for_progress.
    """

    def __init__(self, source, allowance=0):
        self._source = source
        self._allowance = allowance
        self._dropped = 0
        self._last = {}  # by receiver: the length of its last datagram, and how much of that has yet to count
        self._lock = threading.Lock()  # of those two
        self._front = loopback_socket()
        self._backs = {}  # by receiver, as in a NAT
        self._selector = selectors.DefaultSelector()
        self._selector.register(self._front, selectors.EVENT_READ)
        self.address = "{}:{}".format(*self._front.getsockname())
        self._closed = False
        self._thread = threading.Thread(target=self._relay, daemon=True)
        self._thread.start()

    def hold(self, after=0):
        """From now, passes this many more bytes."""
        with self._lock:
            self._allowance, self._dropped = after, 0

    def release(self):
        self.hold(after=math.inf)

    def wait_until_held(self):
        """Returns once a packet has been dropped. The receiver may not yet have saved all that came before it."""
        wait_until(lambda: self._dropped, "the link to hold a packet")

    def wait_for_progress(self, receiver, where, **fields):
        """As its wait_for("progress"), but packets that add nothing there do not count. A busy machine takes many."""
        made_up = 0

        def is_reached(event):
            nonlocal made_up
            if where(event):
                return True
            useless = max(made_up, event["packets_received"] - event["packets_innovative"])
            with self._lock:
                self._allowance += (useless - made_up) * DATA_BYTES
            made_up = useless
            return False

        return receiver.wait_for("progress", is_reached, **fields)

    def close(self):
        self._closed = True
        self._front.sendto(b"", self._front.getsockname())
        self._thread.join()
        for opened in (self._selector, self._front, *self._backs.values()):
            opened.close()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def _relay(self):
        while not self._closed:
            for key, _ in self._selector.select():
                datagram, sender = key.fileobj.recvfrom(65536)
                source = ("127.0.0.1", int(self._source.address.rpartition(":")[2]))
                if key.fileobj is not self._front:
                    if sender == source and self._passes(self._data_bytes(len(datagram), key.data)):
                        self._front.sendto(datagram, key.data)
                elif datagram:
                    self._back_for(sender).sendto(datagram, source)

    def _back_for(self, receiver):
        if receiver not in self._backs:
            self._backs[receiver] = loopback_socket()
            self._selector.register(self._backs[receiver], selectors.EVENT_READ, receiver)
        return self._backs[receiver]

    def _data_bytes(self, length, receiver):
        """A first slice looks like any other message. It is useless alone, and counts with the second."""
        last, uncounted = self._last.get(receiver, (0, 0))
        is_slice = SLICE_BYTES_MIN <= length < DATA_BYTES_MIN and abs(length - last) <= 2
        data_bytes = length + uncounted if is_slice else length if length >= DATA_BYTES_MIN else 0
        self._last[receiver] = (length, 0 if data_bytes else length)
        return data_bytes

    def _passes(self, data_bytes):
        with self._lock:
            if data_bytes > self._allowance:
                self._dropped += 1
                return False
            self._allowance -= data_bytes
            return True


class HeldHost:
    """The same for a network namespace, whose firewall lets `allowance` bytes of data packets in."""

    def __init__(self, namespace, allowance, match=f"udp length {{ {SLICE_LENGTHS}, {DATA_BYTES_MIN}-65535 }}"):
        """It takes the place of an earlier one, with no gap."""
        self._namespace = namespace
        rule = f"{match} quota over {allowance} bytes drop"
        table = f"table inet held {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}"
        namespace.nft(f"table inet held; flush table inet held; {table}")

    def release(self):
        self._namespace.nft("delete table inet held")
