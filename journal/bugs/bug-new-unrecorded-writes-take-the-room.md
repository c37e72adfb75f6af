# Writes that were never recorded kept a version out

**Found by** the [mixed seeds](../design/testing/mixed-seeds.md), in three of 300. It was not shown on real processes.

**How it showed.** A laptop with room for one copy was killed, restored or had failed writes during a download. That version, or its
correction, was then stuck for good with "the disk is too full".

**Cause.** Room was reckoned from the ledger. Blocks that were written after the last commit were not free, counted as still needed by their own
version, and did not count among what the removal of a replaced version would free.

**Fix.** At its first refusal a version frees those blocks, in its own staged tree and in those of its forerunners. The disk then agrees with the ledgers.

**Tests.** `UnrecordedWrites.*` in `tests/store/room_test.cpp`. Each was seen to fail without its half of the fix.

**Cost.** One pass over the unfinished files, only after a refusal. Where there are no holes, only files with no recorded segment are freed.

**Wrong guess.** The first fix dealt only with forerunners. Two more seeds then showed a version kept out by its own writes. A later one showed the same after a failed
sync, with no restart: `Rooms.WhatAFailedSyncHasLostTakesNoRoomFromItsVersion`.
