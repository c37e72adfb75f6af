# A replaced trial for other machines made `verify` fail

**Found by** a model that checked recorded histories of two publishers and a build server.

**How it showed.** A laptop left a withdrawn bundle out by `only`. The bundle came back as a trial for others, and then as a second one. Once the laptop took the
bundle again, `status`, `verify` and `import` said that it lacked the first trial, although the fleet rightly gave a go.

**Cause.** The laptop had an empty ledger of the first trial. The report passed over such a ledger only while that very head still stood.

**Fix.** It also passes over an unfinished trial for others that a standing head has replaced.

**Test.** `test_replaced_trials.py`.
