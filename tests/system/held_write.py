"""A write that has dated its file and holds its lock, but has changed no byte yet."""

import ctypes
import fcntl
import mmap
import os
import platform
import struct
import threading
from contextlib import closing, contextmanager

SIZE = 1 << 16
SYS_USERFAULTFD = {"x86_64": 323, "aarch64": 282}
UFFD_API, UFFDIO_API, UFFDIO_REGISTER, MISSING_PAGES = 0xAA, 0xC018AA3F, 0xC020AA00, 1


@contextmanager
def held_write(path, flags=0):
    """The kernel waits for the memory that is to be written. Gives a function that lets the write put zeros at the
    start of the file. That stays open until the block ends."""
    libc = ctypes.CDLL(None, use_errno=True)
    with (
        closing(mmap.mmap(-1, SIZE, mmap.MAP_PRIVATE)) as memory,
        open(libc.syscall(SYS_USERFAULTFD[platform.machine()], os.O_CLOEXEC), "rb", buffering=0) as faults,
        open(os.open(path, os.O_WRONLY | flags), "wb", buffering=0) as file,
    ):
        address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
        fcntl.ioctl(faults, UFFDIO_API, struct.pack("3Q", UFFD_API, 0, 0))
        fcntl.ioctl(faults, UFFDIO_REGISTER, struct.pack("4Q", address, SIZE, MISSING_PAGES, 0))
        writer = threading.Thread(target=file.write, args=[memory])

        def finish():
            faults.close()
            writer.join()

        writer.start()
        try:
            faults.read(32)
            yield finish
        finally:
            finish()
