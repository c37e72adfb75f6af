# A read-only connection can read a mix of two versions

**Open. No fix has been tried.**

**Found by** a model that followed a lead of one testing users' programs. Release 087e4df has it too.

**How it shows.** A `mode=ro` connection to a database in WAL mode is opened, and first reads after an update. Once a program writes to the new
version, one query gives rows of both, and `integrity_check` says `ok`. No row is lost.

**Cause.** The connection has the old file, but finds its `-wal` and `-shm` by the path. The gate waits only for writers, since a read lease does not show a reader.

**What might cure it.** A write lease shows readers too, so the gate could wait for those of a WAL database. Any viewer would then hold up updates.

**Test.** `test_a_reader_from_before_an_update_sees_one_version`, which is expected to fail.
