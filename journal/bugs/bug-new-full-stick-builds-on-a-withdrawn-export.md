# On a full stick, `export` built an update on a withdrawn version

**Found by** a model testing the operator's tools. `export` gave 0, and no machine could import the stick.

**Cause.** Since our fix that makes `import` drop withdrawn versions, such an export is no footing. Only `--update` had been told so.

**Fix.** A withdrawn or untrusted export is never built on, so `export` says that the stick is too small.

**Cost.** None.

**Test.** `test_an_update_does_not_build_on_a_withdrawn_version`.
