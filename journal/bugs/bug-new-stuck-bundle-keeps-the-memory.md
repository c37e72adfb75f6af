# A stuck bundle's segments kept other bundles out of memory

**Found by** a model testing the core, from reading. A test of the assembler then showed it. It was not shown on real processes.

**Cause.** All bundles share 96 MiB for unfinished segments. Only a bundle that took data set its segments aside, so one whose disk was full or hung kept all that it had.

**Fix.** After 10 seconds such a bundle gives segments up, as far as another bundle needs the memory.

**Test.** `Assembler.ABundleWhoseDiskTakesNothingGivesUpItsMemoryToOthers`. Its sibling shows that nothing goes while memory is plentiful.

**Cost.** Packets that could not be saved are fetched again. They had never been reported.
