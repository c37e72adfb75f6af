# Bug P6: paused laptops kept a cast at full rate

**Found by** a model testing the clients. With every laptop paused, the holder went on filling the link.

**Cause.** A member that took no data counted as one that waits a moment for its disk, and went on following.

**Fix.** A member follows a cast only while it takes data. That also covers a full or hung disk.

**Cost.** After `resume` the cast has to be set up again.

**Test.** `OnOneChannel.PausedLaptopsFreeTheChannelAndResumeWhereTheyWere`. In the script the holder now sends 0 of 8,000 kbit/s.
