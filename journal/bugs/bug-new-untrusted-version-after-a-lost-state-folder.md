# An untrusted version stayed shown after the state folder was lost

- **Found by** the model that made the first fix.
- **How it showed.** After `key replace`, a wiped laptop went on showing a thief's version 1, or a bundle that nobody else had.
- **Cause.** The output folder was asked only about bundles that the fleet named, and kept no head of a version 1.
- **Fix.** It keeps every installed head. Once a key is replaced, the peer and `import` read those of all its bundles.
- **Test.** `tests/system/test_untrusted_without_records.py`.
- **Cost.** Two more syncs and one small file for the first version of a bundle.
- **Wrong guess.** A request's head is a copy that has not been weighed, so the first try took the thief's for trusted.
- **Open.** 0.3.0 kept no head in the output folder. If the state folder is lost before the upgrade, nothing on the machine names the signer, and to hide every such bundle would hide honest ones. The test file shows it.
- **Why the home's name does not help.** It has ten digits of the version's id, which can show that the replacement did not keep it. But neither did it keep a version of a second, valid key whose publisher is off, or one of a former fleet. Their folders look just the same. We judged this by reading.
