# A name, a mount or openssl.cnf was not named as the cause

- **Found by:** models testing defaults and field use.
- **Showed:** A colon that the file system forbids, and a mount on `OUT/NAME`, were called disk errors, the second after
  a whole download. An `openssl.cnf` stopped the peer.
- **Cause:** EINVAL was passed on bare. The mount was met only at the switch. libcrypto loads that file unless told not
  to.
- **Fix:** The log and `status` name the character or the mount, the mount before anything is fetched. The file is not
  loaded.
- **Limits:** The summary line and the fleet's view still call both a disk error.
- **Test:** Two in `test_surroundings.py`, and the last of `test_claim.py`.
- **Cost:** A machine's FIPS setting does not apply to Kestrel.
