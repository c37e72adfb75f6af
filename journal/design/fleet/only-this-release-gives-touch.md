# Only this release's word puts a laptop in touch

**The problem.** Laptops in a cut-off camp said that they were in touch if the camp's own publisher ran 0.3.0. That release
tells only its distance to an *anchor*, and a publisher is an anchor even when it is cut off. We took a bare distance for
word of a source unless something spoke against it, and coded doubt as a distance of 8 or more. An expected failure in
`tests/census/touch_test.cpp` showed the case that this left.

**The rule.** A peer is in touch only through sources that its neighbours list. A bearing with no list gives none.

| Option | Result |
|---|---|
| One more sign of doubt | Not built. The bytes of a cut-off 0.3.0 publisher are those of one that is not |
| A new version of the census's wire | Not built. Old laptops would drop out of every count just when the operator needs to see who is not upgraded |
| The rule | The expected failure passes on its five seeds. With a real 0.3.0 as the publisher, a laptop was still in touch 15 s after the cut before, and is not now (one run each). A bearing grows by 3 bytes |

0.3.1 lists sources too, but may have guessed them from a 0.3.0 neighbour. It lists them only to a peer with the capability bit 4, so
we no longer set that bit. For the same reason a card says "source" with a new tag, 26, and tag 10 is not read.

**Cost.** Until the publisher or a first contact is upgraded, a count is UNCONFIRMED, unless it is given `--min-version`.

**A wrong guess.** We meant to delete all that knows of `verified_at`, and the test of `signers.empty()` in `verdict/targets.cpp`.
Both also judge *saved* cards, of laptops that went off before their upgrade, and would have given those a go. So the first is now
turned into an obstacle where the card is read, and the second stays.

**Deleted.** The capability, the hearsay, the doubt in distances, `kOfNone`, and the field `verified_at`: about 30 lines.
