# A run that had ended hid a short run just after it, which had failed

**Found by** a model testing the go. A laptop's peer was killed and came back on another port. Its hook failed, and it was stopped within about a second.
A watcher said NO-GO for 20 s, and then GO.

**Cause.** A branch takes 6 s to miss a run. Until then its stale entry won each roll call, and the later run was judged only for 20 s.
Two runs that one roll call finds side by side are judged for good, but this one fell between two roll calls.

**Fix.** A run that has ended counts as heard side by side with a run that it succeeds, if that one is still listed. Only the copies that both have count.

**Cost.** None was seen. The fix only adds doubt, so it leaves [the opposite case](bug-new-short-run-costs-a-go.md) open.

**Test.** `TheStaleEntryOfARunDoesNotHideAShortRunThatFailed`.
