# Any user could keep the peer from starting

- **Found by:** a model testing installing and upgrading.
- **Showed:** A user who locked one of three files while the peer was down kept it out, and `status` said that it ran.
- **Cause:** `flock` needs only the right to read, and the files had mode 0644.
- **Fix:** Both `lock` files are 0600. `running` stays readable for other users' `status`, so a starting peer replaces
  it if it is held, and the owner and root confirm it with `lock`.
- **Limits:** A `status` run by a third user can still be made to say running. A `lock` that an earlier release made
  stays open to all until this one first starts.
- **Test:** `test_claim.py::test_other_users_can_hold_no_lock_that_matters`.
- **Cost:** None.
