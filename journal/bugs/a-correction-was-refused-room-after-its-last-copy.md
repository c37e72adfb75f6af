# A correction was refused room after its last copy

**Found by** `StagedSegments.GoToACorrectionThoughTheirLedgerIsSetBack` at full size, once smaller commits had shifted it.

**Cause.** A correction counted on the room of the tree that it drains only while it could still use that tree. The commit of its last copies ended the use before their room was freed.
If a fetched segment had caused that commit, the disk was called full for a moment, and the segment was fetched again.

**Fix.** A drain that is under way takes the rest of the tree, if the version does not fit without it.
