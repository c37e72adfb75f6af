# Should a push need a person's word after a withdrawal or a rollback?

A push refuses the very files that were taken back, by their hash. That misses older builds, other packing, and a nightly build that differs only by its date.

| Option | Result |
|---|---|
| **Name the content that was taken back, by hash** | Kept, and its gaps are an open bug |
| Sign nothing until a new option, `--after N`, gives the number of the withdrawal or rollback | Built, and taken out again. See [the patch](a-push-needs-a-word-after-a-recall.patch) |
| Let `--number` be the word | Many builds always give one |
| Never follow one by a push | The corrected build would have to be carried to another machine |

The second closed every gap. But it also refused every *corrected* build, from every server that follows the manual of 0.4.0, just when a correction is most urgent.
The gaps need a holder of the key to push old files after the withdrawal. I judged that the lesser harm.
