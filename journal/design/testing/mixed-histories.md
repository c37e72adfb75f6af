# Mixed histories on real processes

Most late bugs lay where two features met, and the audit has no trials, `--only`, relays or keys. `tests/system/test_mixed_histories.py` mixes them, and asks a model of 80 lines.

The seed fixes each step, but not how far the peers have got. So the model is asked only after a calm, and a publisher first catches up with the other's versions, except in the incident where they work apart.

Release b96d476 failed each of the seeds 1 to 6, with two rounds:

| Seeds | Why |
|---|---|
| 1, 2 | A go, though the branch's fix had been overruled |
| 3, 4, 5 | `rollback` refused, though that machine had signed every version since the one to go back to |
| 6 | A publisher that held its own trial did not take the rollback |

Two of the first 24 seeds, with four rounds, found a new bug: a laptop stayed `untrusted` for an old withdrawal of a bundle that its `--only` left out.
Once that was fixed, one of 36 seeds found [another](../../bugs/bug-new-trial-after-a-left-out-withdrawal.md), and two of the next 40 [a third](../../bugs/bug-new-publisher-with-a-replaced-trial.md).

The model was wrong four times, each time against the manual. A laptop that only a relay has met waits after a revocation. A publisher takes the rollback of its own trial.
Only the machine that signed both versions is sure to be able to go back. And a fleet with every bundle withdrawn has no reason `too_few`.
