# A restore of the whole home folder forgot a key's replacement

**Found by** a model testing the replacement of keys. A cut-off laptop showed the thief's version again.

**Cause.** The state folder and its trace are both in the home folder.

**Fix.** The rules also go into a `SpareNote`, in `/dev/shm` and `/var/tmp`. Each start writes that anew.

**Test.** `test_restored_homes.py`.

**Cost.** Two small files, once a key has been replaced. The service has a `/var/tmp` of its own, which goes when it stops, so for it the note lasts only until a reboot.

**What no program can do.** A machine whose every disk is restored has just the bytes that it had at the backup. While it is cut off, it must act as it would have then.
