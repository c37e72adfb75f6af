# A broadcast with no files to send told its listeners of no withdrawal or replaced key

**Found by** a model testing the core. After `key replace --drop` of the only bundle, listeners went on showing the untrusted version. After a withdrawal and a new version that the sender lacked, they kept the withdrawn files.

**Cause.** Heads and trust records travelled only inside the pass of a whole version.

**Fix.** The broadcaster sends the records, and each head that no pass stands in for, by themselves. Both of the finder's cases now end within a second.

**What failed.** At first a trial's head was announced beside the version for the rest. A model testing the fix saw that turn a listener of 0.3.0 away from it.

**Cost.** An idle broadcaster uses up to 2% of its rate, unless it is paused.

**Test.** `test_listeners_hear_of_a_replaced_key_that_leaves_no_version` and the next one, in `tests/system/test_broadcast.py`.
