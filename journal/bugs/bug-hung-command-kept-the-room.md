# A command that hung kept the room from another bundle

**Found by** a model testing the store's fixes. An urgent bundle was still refused after eleven minutes. Release 0.4.0 installed it after ten.

**Cause.** Since [pruning waits for a long command](bug-pruning-voids-a-long-command.md), the previous version was never offered as a spare.

**Fix.** After ten minutes, pruning goes on while any version lacks room. That may void the command's run, which is then repeated.

**Test.** `RoomUnderACommand.OneThatHangsDoesNotKeepAPreviousVersionsRoomFromAnotherBundle`.
