# The links still count when their note is lost

**The problem.** Six of about 110 mixed seeds failed with "verify blames the sound /out/bundle". In those that we traced, decay or an edit had hit the note `OUT/_link.NAME@`. With no note,
`verify` took the fixed link for a foreign one, or on FAT called the whole bundle missing, though programs still read the right files through it.

| Option | Verdict |
|---|---|
| Several copies of the record in the note | Not built. It does nothing for a note that is removed or cut |
| Leave the note out of the faults | Refused. Users' drives do not |
| **With no readable note, go by the links that programs follow** | Chosen |

Where `OUT/NAME` is the fixed link, it names the links folder, and the pointer names the home. On a drive with no links nothing names the links folder. There `verify` looks in the
default one, reads the files that it leads to, and still fails the bundle until the peer has run. With another `--links` it goes on calling the bundle missing, which errs on the safe side.

**A wrong guess.** The first test for such a drive was `may_lack_modes`, which says nothing of links.

**Tests.** `DamagedLinkNote.*`. No lines were deleted.
