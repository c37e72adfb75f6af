# A laptop that is only on briefly

## The problem

Each start checked the bundle from zero, so a laptop whose runs were shorter than one reading never installed, though it
had every byte. With 300 MB on a disk of 20 MB/s and runs of 12 s, that is what 07fa88a does. It stands for 12 GB on a hard
disk with runs of under three minutes. A verified laptop also said `checking` from its start, and if it went off meanwhile,
that was its last word and prevented the go.

## What a start may believe

Only the last option was built, so the others are reasoning.

| Option | Why, or why not |
|---|---|
| Trust the ledger's time of proof at every start | A power cut can keep a program's write and lose its times, as the audit [once showed](installing.md). Decay would wait for the patrol |
| Save the check's position with each commit | The same, and the peer's own torn write can harm a segment that shares a sector with it |
| One position and the latest time of change, at a clean stop | One touched file would cost the whole check, and a download reads back out of order |
| A digest of the files of each segment that has been read, at a clean stop | Chosen. About 10 bytes a segment, whatever the number of files |

The start empties the record and syncs that before it writes anything, so it serves once. A finished check is not saved. Each
byte is therefore still read again after every `complete`, though that may now take several runs. The device's number is left out of the
digest, since it can change with a start of the machine.

Resumed segments stay suspects, and merely pass at their turn without a read. So downloads, seeds and published folders
needed no path of their own.

That laptop now installs in its third run.

## The verdict meanwhile

A machine that is off counts for what it last said. One that has just been switched on knows no less, so it may say the same.
The danger is to say it when the last word was something else.

| Option | Why, or why not |
|---|---|
| From the start, if the ledger says complete | A file that was edited while the peer was off would count until the first look, and `fleet --wait` could end in that moment |
| After a look at all names and times, if the ledger says complete | Bad news leaves before its commit. A kill in between, or a disk that takes no write, would turn a no-go back into a go |
| After that look, if the bookmark says that the copy counted at the stop, with the same digest of all files | Chosen |

The price is that a laptop whose battery died counts only after its check, as before. `complete`, the hook and
`--exit-when-complete` still wait for the reading, and so does `fleet --live`.

## What the fault suite found

- One seed in 150 never finished with short runs. A lone file's time of change fell on a whole second, which passed for a
  file system with coarse times. The folders above it are now asked too.
- With an update under way, the watch over the installed version read from zero at each start, and could use up every run. It
  now has a bookmark too. Other seeds that never finished were the fault's own error: it slowed the reading of ledgers to
  a kilobyte a second.
- Three seeds broke promise 2. The simulated stop had dropped the store's last notices, which the daemon waits for.

## What is left

A change that moves no time, between a clean stop and the next start, in a part that the unfinished check had already read,
is found only by the patrol or the next check. That is decay, or a write whose times a power cut has lost.

Pruning has no bookmark, since times are never a reason to delete a file. It reads all that it is to delete before it deletes any, so
a withdrawal needs one run as long as a reading, and holds up the next version until then. Two seeds in 200 show that, with `short_runs` and `withdraw` among
other faults. Deleting each file as soon as it has passed would leave only the largest file to fit a run, and was not built.
