# Bug: a broadcaster fell silent on hearing of a version that it could not get

**Found by** a model testing the core. A listener with nothing heard nothing, though the box had version 1 whole.

**Cause.** Only the newest version was fit to be sent, and only once it was whole.

**Fix.** A whole version is sent until it is withdrawn, or the holder has all of one that replaces it.

**Cost.** A listener may install the earlier version first.

**Test.** `Broadcast.GoesOnWithTheLastWholeVersionWhileTheNewestCannotBeHad`. The script passes.
