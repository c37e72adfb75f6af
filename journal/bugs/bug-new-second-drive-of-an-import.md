# A withdrawal overlooks a second drive that `import` has used (open)

**Found by** a model testing our fix for swapped drives. There was a go while the files lay on that drive, unplugged. 0.3.0 does the same.

**Cause,** from reading. An import records no drive if the peer has another. No fix has been tried.

**Test.** `test_a_withdrawal_waits_for_a_second_drive_that_import_has_used` is expected to fail.
