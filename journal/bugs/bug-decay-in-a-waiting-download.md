# A bit that decayed while a download waited was reported complete

**Found by** a model testing the core. A bit of a staged file flipped beneath ext4 while the laptop was cut off. The rest came, the hook used the wrong bytes, and the verdict was GO.

**Cause.** A segment was read back once, as it arrived, and that proof never aged. Only complete copies were scrubbed.

**Fix.** Each read has a time. Before a copy is installed, a read is made again if it is older than a round of the scrub, which is 50 minutes for 12 GB. So is one that came before a wait of a tenth of that.
This happens once each time that the copy becomes whole, so a very slow disk still finishes.

**Wrong guess.** Age alone seemed enough. The finder's script then passed with a wait of 40 s, and still failed with its own 20 s.

**Cost.** A download under 4 MB/s, or with a long wait, ends with a second reading of its older part. By arithmetic that is at most 4% of its time on a disk of 100 MB/s, or 40% of the shortest such wait.
Reading everything again at the end would cost every laptop two minutes for 12 GB. Decay after a recent read stays unseen until the first scrub, as it would after any read.

**Test.** `Medium.WhatDecaysWhileADownloadWaitsIsFoundBeforeItIsInstalled`.
