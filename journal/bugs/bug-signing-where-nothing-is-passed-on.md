# `publish` gave 0 on a relay, and on a machine that waited to be admitted

- **Found by** a model testing the publisher's tools, and a model following the manual.
- **How it showed.** No laptop ever got the files.
- **Cause.** It only warned when its peer did not serve.
- **Fix.** It asks the peer first, and signs nothing.
- **Test.** `tests/system/test_late_signing.py`.
- **Cost.** None.
