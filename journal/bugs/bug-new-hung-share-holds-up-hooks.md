# A hung share held up the hooks of other bundles

**Found by** a model reading the code, and then shown with the real program.

**How it showed.** A bundle was published from a share that stopped answering. No `--on-complete` command ran again, for any bundle.

**Cause.** The copy is read before and after each command, on the one thread that runs them all.

**Fix.** Both readings run beside a probe of the copy's top, as those of seeds do. If that gets no answer, the reading is left behind and the turn fails.

**Test.** `test_the_check_of_a_hung_bundle_holds_up_no_other_hook` in `tests/system/test_hung_share.py`. Both cases fail without the fix.

**Cost.** If a share is silent for about 14 s just after a command has succeeded, that run does not count and is repeated. A command that itself hangs
on the share still holds up the others, since they run one at a time.
