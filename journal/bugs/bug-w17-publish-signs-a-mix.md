# `publish` signed a mix after a mapped write on tmpfs

**Found by** a model testing the clients.

**How it showed.** A program mapped and changed two files while they were read. The fleet got the old one and the new other.

**Cause.** Writers were sought only before the reading, and such a write moves no time on tmpfs.

**Fix.** They are sought afterwards too. On a file system that hides mapped writes, all bytes are read and checked a second time, since the writer may have gone by then.

**Test.** `test_mapped_input.py`.

**Cost.** One more open of each file, and a second reading on those file systems.
