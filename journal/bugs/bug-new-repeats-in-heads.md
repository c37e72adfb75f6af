# Unchanged publications gave a lasting false NO-GO

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| A model testing the operator's tools | An unchanged `publish`, a backup, version 2 and a restore gave "the fleet ignored v1". To obey it took the fleet back | A signer left its own repeats out of the head, since its record had moved on | A head names the latest 12 that their machines have passed. A machine notes its earlier repeats in `NAME.earlier` |
| Reading | After a colleague had repeated 24 versions, a publisher that was off lost its place among the handovers | Only a signer's own old handover was removed | A repeat carries the handover that it replaces |

**Tests.** `test_a_backup_from_after_an_unchanged_publication_prevents_no_go` in `test_last_word.py`, and `AColleagueWhoRepeatsEachVersionTakesOnePlace` in
`ancestry_test.cpp`. Both fail without the fix.

**Cost.** A head grows by up to 50 bytes, in a tag that older readers skip. A second unchanged `publish` syncs one more small file.

**Not chosen.** Naming a whole series would cover a backup of any age. But a restored publisher continues its series, so a repeat that the fleet
really ignored would get a go. A backup that is over 12 repeats old therefore still gives the false NO-GO, like one that is over 32 versions old.
Both have a test in `test_open_go.py` that is expected to fail.

## The same files, signed twice

**Found by** the same model. Two machines signed the same files while apart, which gave a go. After the winner's next version the loser called its own ignored.

**Cause.** No head names a rival of its ancestor.

**Fix.** The loser's peer passes on a repeat that says so, and the next signer names the publication. The test is
`test_two_that_signed_the_same_files_apart_both_yield_to_the_next_version`, which failed before.

**Not chosen.** To note the publication as replaced on meeting the winner is simpler, and gives a false go if that meeting was with a laptop that is behind.
`test_a_winner_with_the_same_files_does_not_excuse_a_version_that_was_signed_before` guards that.
