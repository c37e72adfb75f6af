# A rollback is the publication of a stored version

## The problem

`rollback` guessed which change was the last. A publisher that is cut off holds the same bytes whether or not a colleague
has published meanwhile, so the guess could bring content from two changes ago. Peers then defended themselves: a
machine with the missed version refused the rollback, and a search for a salt made a rollback lose ties. That split the
fleet between those who had the missed version and those who had not, and a laptop that was fed by stick could stay
stuck. Guards against the guess also refused honest rollbacks over skipped numbers. Five expected failures showed these.

## The rule

`rollback NAME N` publishes version N's stored files, for all machines or for those of `--to`. Without N it needs a peer
that is in touch with the fleet and a history that proves what the last change replaced. Otherwise it lists the stored
versions and signs nothing. Peers treat the result as any publication: they take it, and protest if it overruled a
version that its signer never knew.

## Options

| Option | Result |
|---|---|
| Keep the peers' refusal, and add cases | Each earlier case had made another split. Not tried again |
| Always require N | The simplest, but it breaks every script that says `rollback NAME` on a connected publisher |
| "In touch" as `status` means it | Not enough. A publisher that knows of no colleague is its own source, so one laptop in its cut-off camp would put it in touch |
| **That, and one of its first contacts answers, if it has any but itself** | Chosen. A test has the camp with a laptop |
| The witnesses' word, as for `--exit-when-complete` | It needs the publisher of every bundle to be on, for a command about one. Not built |
| With no N, send a trial's rollback to all machines | Less code, but it makes a new version on laptops that never had the trial, and takes their go away. The trial's own machines are still the default |

## Wrong guesses

- The plan was to delete every check of the history. But being in touch now says nothing of the time when the newest
  version was signed: it may have skipped numbers or overruled a colleague. So the checks stay for the form without N,
  as one predicate, and each refusal now has a way out, which is to name N.
- The stamp that tells a copied state folder looked needless too. `export --update` and the protests over skipped
  numbers still rest on it, so only its use by `rollback` went.
- `restores` could have left the head. It stays as a remark that no peer acts on. With it, `rollback NAME N` can be
  repeated after N's own record has gone, and then signs nothing new.

## What changed besides

A version that replaces another over skipped numbers now keeps that one's bytes, without calling itself its successor.
Every trial that a version ends is kept too, so one `rollback` signs one version, and several trials come back one at a
time, by number.

The fault suite let its operators publish again after a refused rollback, which could hide a stall. That went with the
refusal. Of mixed seeds 1 to 300, seeds 68, 82 and 232 fail, with the same violations as before this change.

Deleted: `goes_back_past`, the refusals in `choose_target`, `import` and `status`, the salt search, the signing of several
versions by one command, and the suite's model of who knew what. In `src/` 261 lines went and 282 came, for the choice
by number, the list and the question to the peer. In `sim/` 66 went and 27 came.

Supersedes: bug-new-rollback-splits-the-fleet.md, bug-new-refused-rollback-needs-a-number.md, bug-new-rollback-by-a-backup.md, bug-new-rollback-over-skipped-versions.md
