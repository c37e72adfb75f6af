# After a withdrawal or a rollback, a push needs a person's word

**The rule.** While a withdrawal or a rollback stands, `publish --push` signs nothing unless `--after` gives its number. A script that keeps the option is stopped by the next one.

| Option | Why it lost |
|---|---|
| Name the content that was taken back, by hash | It was tried twice. It misses older builds, other packing, and a nightly build that differs only by its date |
| Let `--number` be the word | Many builds always give one |
| Never follow one by a push | The corrected build would have to be carried to another machine |

**Cost.** One manual push after each withdrawal or rollback. Heads lose tag 26, and two numbers of tag 28.
