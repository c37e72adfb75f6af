# W8: a cut-off camp got a go for old versions

**Found by** a model testing two publishers. The form with a first contact had been called a limit.

**How it showed.** The camp had a former publisher or a first contact, and headquarters had a later version.

**Cause.** Any record of a publication vouched for its bundle, and so did any first contact.

**Fix.** A state folder vouches only for the latest version, and only if nobody else has published that bundle. A first
contact, or one publisher among several, vouches only while all other first contacts answer it, or one at another site
does.

**Test.** Four cases in `tests/system/test_evidence.py`, seen to fail on b96d476.

**Cost.** With two first contacts, one of them off and the publisher off too, the verdict is UNCONFIRMED unless
`--min-version` is given. One test in `test_last_word.py` had waited for just such a false go, and now names the
version.

**What failed.** At first no publisher with a colleague vouched if it had first contacts. A restored publisher looks
like its own colleague, so three tests got no go beside a contact that answered. Then any one contact was enough, and a
model testing the fixes had two in one camp vouch for each other.

**Left.** A camp that has the fleet's only first contact still gets a go. It receives the same packets whether the
publisher is switched off or is cut off and has signed more. Only refusing every go while the publisher is off would
close that.

**The exit code.** `--exit-when-complete` went on taking the word of any one first contact. An anchor other than the only
publisher now asks its own first contacts, and testifies that it is cut off unless the same rule holds. So with the
publisher and one relay as first contacts, and the publisher off, the code is now 1. Two tests had asserted that false 0.

That rule first took a contact's own IPv6 address, which nobody could reach, for a second contact that was silent. A model
testing the fix found it. One family of a name's addresses is now enough (`tests/system/test_confirmers.py`).
