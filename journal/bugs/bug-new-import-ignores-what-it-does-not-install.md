# `import` ignored the word of an export that it did not install

**Found by** a model testing the operator's tools, in two ways. A withdrawn version stayed, if the stick's later one was left out by `--only` or was an update
that the laptop could not use. And a thief's version was installed, beside an export that told of the replaced key but was sealed for others.

**Cause.** Heads reached the store, and trust records the state folder, only with an export that was opened and installed.

**Fix.** The records of every label count. After the installs, the store is told of any head that withdraws what is still here.

**What failed.** Closing the store at once did not make it remove anything. It must be run until it is idle.
We also settled a merge of this change by taking our whole side, which dropped the noting of protests. A model testing the fixes found that,
and that a trial for others, once told to the store, kept out the version for all. `import` now passes over such a head.
A second model found that `verify` and `export` still took it for the machine's own, so it is also recorded as passed.

**Cost.** After `import --only`, `status` lists such a bundle as incomplete unless the peer has the same `--only`.

**Tests.** `test_a_version_that_is_not_installed_still_withdraws_an_earlier_one` and `test_a_label_that_a_machine_cannot_open_still_tells_it_of_a_replaced_key`.
