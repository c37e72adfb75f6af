# W9: a go ignored withdrawn copies once the name was published again

**Found by** a model reading the project's records, which called it a limit.

**How it showed.** A laptop had dropped `maps` from its patterns and was off. `maps` was withdrawn and published again,
and the laptop counted.

**Cause.** The verdict knew of a withdrawal only while it was a standing head. Cards and lists have no floors.

**Fix.** The watcher takes the floor from the signed head, which `kestrel fleet` asks its neighbours for. A machine with
an idle copy is not ready if it had heard of no version at that floor. Until the head has come, the worst is assumed.

**Test.** `tests/system/test_evidence.py`, by command and page, seen to fail on b96d476. Its control is a plain update.

**Cost.** A request and a reply for each such bundle.

**Not taken.** A floor in the list of heads would change the list's hash, which peers of b96d476 must agree on.
