# An export of 0.1.0 stayed readable beside a new one

**Found by** a model testing the operator's tools. Exporting again over an old stick gave 0 and left the old export in the clear, if the version had moved on.

**Cause.** Only an export of the very same version was replaced.

**Fix.** After its own work, `export` seals every export of this fleet that is in the clear in that folder, from that export's own bytes. It is not deleted,
since it may be the only copy of its version. If that fails, `export` names it and gives 1.

**Test.** `Export.AnOlderVersionInTheClearIsSealedAndKept`. **Cost.** Room for a second copy of each, one at a time.
