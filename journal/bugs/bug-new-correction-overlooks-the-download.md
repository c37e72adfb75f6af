# A correction overlooked a download on an absent drive, or in a former output folder

**Found by** a model testing the core.

**How it showed.** With 45 of 60 MB fetched, the laptop began from zero.

**Cause.** The local copies are listed once. An absent drive's error passed for "no such folder", and other versions were looked for only under the present `--out`.

**Fix.** The list waits for the drive. It includes the staged tree where each version's ledger says that it lies.

**Tests.** `test_a_correction_that_comes_meanwhile_keeps_the_download` and `Corrections.KeepTheSegmentsOfAnotherOutputFolder`.

**Cost.** A new version's index is saved only once the drive is back.
