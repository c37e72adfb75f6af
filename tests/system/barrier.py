"""Stops a program at a call until the test lets it go on, so that no test depends on a delay.

    laptop.start(peers=[source], env=barrier.env())
    with barrier.before("exchange", laptop.out / "maps") as switch:
        source.publish(tree)
        switch.wait()
        ...  # the peer's thread stands before the call, and laptop.kill() would end it there

A stop may be set before or after the program starts. Its children and hooks are subject to it too.
"""

import os
import shutil
import socket
import tempfile
import threading
from contextlib import suppress
from fnmatch import fnmatchcase
from pathlib import Path

from harness import KESTREL, wait_until

# "exchange" swaps two names, "unlink" removes folders too, and "read" and "write" are those at an offset.
CALLS = {"open", "close", "read", "write", "fsync", "syncfs", "chmod", "flock", "lease", "unlease", "stat", "list"}
CALLS |= {"mkdir", "unlink", "symlink", "link", "rename", "exchange", "bind", "setrlimit", "getlease"}


class Stop:
    """Holds every thread that makes a matching call, until it is released or its `with` block ends."""

    def __init__(self, barrier, points, pattern, skip):
        self.points, self._barrier, self._pattern, self._skip = points, barrier, pattern, skip
        self.arrivals = []  # the paths of each call that it has held
        self._held = []

    def wait(self):
        """Returns the paths of the first call that arrives."""
        return wait_until(lambda: self.arrivals, f"{self.points} of {self._pattern}")[0]

    def release(self):
        """From now on it holds nothing. To stop at a later call as well, set that stop first."""
        self._barrier.remove(self)
        for connection in self._held:
            connection.close()

    def takes(self, connection, point, paths):
        if point not in self.points or not any(self._pattern == p or fnmatchcase(p, self._pattern) for p in paths):
            return False
        self._skip -= 1
        if self._skip < 0:
            self._held.append(connection)
            self.arrivals.append([Path(path) for path in paths if path])
        return self._skip < 0

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.release()


class Barrier:
    """Its folder is open to all, so that it also works for a program of another user."""

    def __init__(self):
        self._folder = Path(tempfile.mkdtemp(prefix="barrier"))
        self._shim = shutil.copy(Path(KESTREL).with_name("libbarrier_shim.so"), self._folder)
        self._listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._listener.bind(str(self._folder / "socket"))
        self._listener.listen()
        for path, mode in ((self._folder, 0o755), (self._shim, 0o755), (self._folder / "socket", 0o777)):
            os.chmod(path, mode)
        self._stops, self._lock = [], threading.Lock()
        self._server = threading.Thread(target=self._serve, daemon=True)
        self._server.start()

    def env(self, base=os.environ):
        """The environment of a program that can be stopped. It keeps any shim that `base` preloads."""
        return {**base, **self._variables(base)}

    def under(self):
        """The same, as the start of a command."""
        return ["env", *(f"{name}={value}" for name, value in self._variables(os.environ).items())]

    def before(self, calls, path="*", skip=0):
        """`calls` are names from CALLS, parted by spaces. `path` is a pattern for any path of the call, in which `*`
        matches slashes too. An open file goes by its real path. The first `skip` matching calls pass."""
        return self._add("before", calls, path, skip)

    def after(self, calls, path="*", skip=0):
        """Whether the call has worked or failed."""
        return self._add("after", calls, path, skip)

    def remove(self, stop):
        with self._lock:
            self._stops = [other for other in self._stops if other is not stop]
            for point in set(stop.points).difference(*(other.points for other in self._stops)):
                (self._folder / point).unlink(missing_ok=True)

    def close(self):
        for stop in self._stops:
            stop.release()
        self._listener.shutdown(socket.SHUT_RDWR)
        self._server.join()
        self._listener.close()
        shutil.rmtree(self._folder)

    def _variables(self, base):
        return {
            "SHIM_BARRIER": str(self._folder),
            "LD_PRELOAD": f"{self._shim} {base.get('LD_PRELOAD', '')}".strip(),
            "ASAN_OPTIONS": f"{base.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0",
        }

    def _add(self, when, calls, path, skip):
        assert CALLS.issuperset(calls.split()), f"barrier_shim.cpp does not wrap {calls}"
        stop = Stop(self, [f"{when}-{call}" for call in calls.split()], str(path), skip)
        with self._lock:
            self._stops.append(stop)
            for point in stop.points:
                (self._folder / point).touch()
        return stop

    def _serve(self):
        with suppress(OSError):  # which is how close() ends it
            while True:
                connection, _ = self._listener.accept()
                point, *paths = os.fsdecode(connection.recv(1 << 14)).split("\0")
                with self._lock:
                    if not any(stop.takes(connection, point, paths) for stop in self._stops):
                        connection.close()
