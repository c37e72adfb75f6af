# A version's number above 32 bits could be published, but not asked for

A model testing the operator's tools published with `--number 202701071200`. `fleet --min-version` refused that number, since
it parsed 32 bits. So did the page's `?version=`. Both now parse 64 bits, as `--number` does, at no cost.

**Test.** `test_every_number_that_can_be_published_can_be_asked_for`.
