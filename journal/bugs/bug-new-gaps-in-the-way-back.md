# Five gaps in the way back

**Found by** models testing the operator's tools. The tests are in `test_way_back.py`.

| How it showed | Cause | Fix |
|---|---|---|
| A second `rollback` brought back only the latest of several trials | One was noted | All are, and it signs a version for each |
| A `rollback` that was killed as it reported was undone by its repeat | It counted as finished once it had signed | It does so once it has told of its success |
| A failed `withdraw` had deleted the way back | It made room first | It does so only for want of room, or afterwards |
| `rollback` was refused after a trial's rollback had been promoted | A trial dropped the way back of the version for the rest | That stays until all get other files |
| A rollback's files were deleted while the rest still needed them | Only the newest version's folder was spared | Those of all that stand are |

**Cost.** The publisher keeps more changed segments during trials. A kill between the last step and the exit still looks like a failure, as it must.
