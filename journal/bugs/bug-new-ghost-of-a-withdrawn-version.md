# `status` counted the bytes of a version that was gone

- **Found by** a model testing sticks.
- **How it showed.** An import of only a trial for others withdrew version 1. `status` and `verify` then called that incomplete, with all its bytes.
- **Cause.** The report leaves out the trial's record, so the record of the removed version came to the top.
- **Fix.** A version that such a head has removed is told of only while files of it are left, with no bytes and with their names.
- **Test.** `test_the_version_that_it_withdraws_is_told_of_only_while_a_file_is_left`.
- **Cost.** None.
- **What failed.** The first fix took the lack of a note for the lack of files. A model testing it killed the import, and `verify` passed over 3,001 withdrawn files. The report now looks, and also stops passing such a version while it is still installed.
- **Also.** A second import of that trial did not finish a removal that was cut short. It does now.
