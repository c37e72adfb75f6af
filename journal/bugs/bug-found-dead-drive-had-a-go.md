# A dead drive had a go

- **Found by:** a model testing the clients.
- **How it showed:** After ext4 had shut down, every open failed, and the copy was still complete.
- **Cause:** Names and times came from the cache, and `verify` did not report failed reads.
- **Fix:** Each look opens the output folder's lock, and `verify` tells the peer of what it could not read.
- **Test:** `test_remembered_flaws.py`.
- **Cost:** One open every 2 s for each bundle.
