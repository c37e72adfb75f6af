# A version passed the lower of two withdrawals

**Found by** a model testing withdrawals.

**How it showed.** The office withdrew a bundle. A deputy that had not heard of that withdrew it too, with a higher number, and published again. A laptop that had
obeyed the office installed those files.

**Cause.** A head names only the last withdrawal that its signer knew of, by number.

**Fix, in part.** [The version waits](../design/bundle/a-version-waits-for-a-lost-withdrawal.md) on a machine that has a protest for the lower withdrawal.

**What failed.** The first draft gave laptops that only get sticks no way out unless the first signer published. It also showed the wait as "files in use".

**Tests.** `test_a_version_that_followed_another_withdrawal_does_not_pass_it` and the three after it.
