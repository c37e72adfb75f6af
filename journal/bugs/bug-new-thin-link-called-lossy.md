# The view briefly took a camp's thin link for heavy loss

**Found by** a model testing the view. In the simulator, a link of 250 kbit/s with 35% loss was called lossy for about 10 s in each of three runs.

**Cause.** A member that begins to use the link overflows it, and its first few dozen packets were the whole reading.

**Fix.** A reading near or above the limit is given only once it has lasted 20 s. Forty seeds then gave no false alarm.

**What failed.** Waiting for 300 packets still gave some.

**Cost.** Real heavy loss is named 20 s later.

**Test.** `Causes.AThinLinkThatOverflowsIsNeverCalledLossy`.
