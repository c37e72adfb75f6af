# Stalls of seeds, tight disks and a killed publisher

**Found by** the project's own expected failures.

**How it showed.** A complete seed that lost a file waited for a restart. After a restart, another bundle took the room
of a download of small files. A publisher that was killed in the switch of its own copy served nothing while its output
drive was away.

**Cause.** Only a seed that was wholly missing lapsed. The room kept over a restart was counted in bytes. A switch in
doubt held up the whole bundle.

**Fix.** A seed lapses once any file has been missing for 20 s. The kept room is counted in blocks as soon as the index
is read. A publication is served while its copy's switch is in doubt.

**Test.** `Places.AFileThatACompleteSeedLosesIsFetched`,
`test_a_restart_leaves_the_room_to_a_download_of_many_small_files` and
`test_a_publisher_that_was_killed_in_a_switch_serves_while_its_drive_is_away`.

**Fixed later.** Where blocks cannot be taken ahead, two bundles still both waited: see `bug-s7-ballast-came-too-late.md`.
