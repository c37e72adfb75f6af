# Databases that the gate did not guard

**Found by** reading: the limit of 400 by the gate's author, and the closed folder by a model testing as a user. Both were then shown on the program.

**How it showed.** With 451 databases, a program that opened the last as the trees were exchanged had another file than its path named. And a database
in a folder that the peer could not list was switched while it was open.

**Cause.** Only 400 databases got a lease, and a folder that could not be listed counted as empty.

**Fix.** A quarter of the limit of open files may be used for each tree, in `import` too. Beyond that, all databases must be idle for half a second, and the rest get no
lease, which is [still a risk](bug-01-rows-lost-across-a-switch.md#a-kill-in-the-exchange-and-databases-with-no-lease). In a closed folder, the gate supposes the databases that the new version has there.

**Tests.** Two in `tests/system/test_open_databases.py`, seen to fail without the fixes.

**Cost.** A closed folder with a signed database in WAL mode holds the update until it is opened again.

**Processor use.** While a switch was held, a peer used 0.3% of a core. It used 14% with 20,000 files, since each retry walks the staged tree, and 18%
without leases, since each reads the process table, which was long. Skipping the survey in `Download::recover` left another walk, and was taken back.
A retry now asks first whether the same file still holds the tree, and ends there if it does. The test is in `test_open_databases.py`, and failed before.
Without leases each retry still reads the process table.
