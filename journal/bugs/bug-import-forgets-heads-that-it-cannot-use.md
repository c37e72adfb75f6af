# `import` forgot the heads whose files it did not use (fixed)

**Found by** a model testing the operator's tools.

**How it showed.**

- A branch signed v2 while the office had gone on to v3. A machine with v3 imported it, made no objection, and there was a go.
- A publisher imported a trial v3 for other machines, and signed its withdrawal as v2. The trial's machines kept the bundle.
- A laptop passed over an export that withdrew v1, because of `--only` or since it was only an update. An older stick then installed v1.
- A laptop with v1 refused an update from v2 to v3. `status`, `verify` and `export` went on passing v1 as the newest.

**Cause.** A head was recorded only if it reached the store, and a protest only if the stick's head was the winner.

**Fix.** `import` hears every trusted head on the stick, as a peer would. It protests for whatever loses, and keeps each standing head that gets no ledger
in `STATE/passed`. Publishers and later imports read those, and the peer hears them when it starts.

**Tests.** `tests/system/test_unused_exports.py`. `UpdateOnStick.IsRefusedByAMachineWithoutItsBaseWhichStaysAsItWas` had asked for the wrong answer of `verify`.
It now compares the files, and asks that `verify` finds no fault in them and names version 3.

**Cost.** After a refused update, `verify` and `export` exit with 1 until that version is installed. The export still carries the copy.
`STATE/passed` has two more lists, which an earlier release reads as part of the first.

**What we rejected.**

- Putting them among the heads that the peer passes on. Those are judged by the peer's name and patterns. A bundle that one import left out would fail `verify`,
  unless that import's `--only` were saved, which would keep other bundles from being exported.
- Letting a version that was only heard of outdate a stick. Once the peer had run, a laptop that got two updates in the wrong order could have taken neither.
