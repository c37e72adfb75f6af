# A publication beside a peer of the first release left a go for the old version

**Found by** a model testing the operator's tools. The program had been upgraded, and the peer of 9f02417 not restarted. `publish` and
`withdraw` exited with 0 and a warning, and that peer's page went on saying GO for the old version.

**Cause.** That peer cannot read today's ledgers. It holds the same two locks as today's and has no control socket, so it passed for a
peer of today's whose state folder is on FAT, which does take up new versions.

**Fix.** A peer or an import holds a read lock on the state folder itself. If the holder of the peer's locks does not answer, and shows no
such lock within 5 s, both commands refuse before they sign. If such a peer has started during the command, the exit code is 1.

**Not taken.** Refusing every peer without a socket would end publishing on FAT. The mode of `STATE/lock` differs between the releases, but
not under a umask of 077.

**Cost.** A peer of 087e4df must be restarted too.

**Test.** `test_nothing_is_signed_beside_a_peer_of_the_first_release` in `tests/system/test_publish.py`, which fails without the fix.

## What that fix missed

**Found by** a model reading it, and the first point also by a model testing the operator's tools. Each showed on the real program.

- A peer of 087e4df answers, and takes up today's versions, but drops the record of their publication unread. If the publication then lost,
  `fleet` on another machine gave a go. A peer without the lock must now also answer a kind of request that 087e4df lacks.
- An error in looking for the lock let any peer through. It now counts as no lock.
- The lock came after the peer's other two, so a peer that was frozen in between was refused as an earlier release. It now comes first.

**Not changed.** A peer whose state folder the command reaches through another FUSE or network mount may show neither lock nor socket. That was not
run. It would be refused, which is safe, and the message now names that way out.

**Tests.** In `test_publish.py`, `..._that_answers_as_an_earlier_release`, `..._where_that_cannot_be_checked` and `..._frozen_as_it_starts_...`. Each fails without its fix.
