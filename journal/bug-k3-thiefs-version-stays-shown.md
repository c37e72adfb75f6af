# Programs are still shown a thief's version (open in part)

- **Found by** a model reading the project's records.
- **How it showed.** After `key replace`, an untrusted version stayed in `OUT/NAME` until a higher number was published, even one that the publisher had never heard of.
- **Cause.** The order of versions knew nothing of trust.
- **Fix.** Any version that is signed after the replacement now takes its place, whatever the numbers. Until the operator publishes or withdraws, the untrusted one stays shown, with no go and no command. With `--drop`, a laptop cannot tell the thief's version from the honest one, so removing it would take the maps from every laptop.
- **Test.** `tests/system/test_untrusted_versions.py`, in which one test shows what is still open.
- **Cost.** A peer can go to a lower number, in that one case. A machine that is off with the thief's number still prevents a go.
- **What failed.** At first any trusted version could take that place. A model testing the fix broke it in four ways: a withdrawn version came back from a stale laptop; a restored publisher's `key replace` sent the fleet back to v1; the thief's tree passed for the older version; and the command did not run again. An untrusted version may be honest, so it now casts doubt on every lower one from before the replacement.
- **Also.** A new version first inherited an untrusted floor, and then none, which forgot an honest withdrawal. It now keeps what its machine's own last record vouches for.
