# An update reads the bundle once

## The problem

A one-line update to 600 MB, with a hook, read up to 4.3 times the bundle from the block device (07fa88a). Only the proof of the
new tree is needed. The others had one cause: a link or an unlink moves a file's time of change, and whoever sees that reads the file.

| Reader | Why it read | Now |
|---|---|---|
| The watch over the installed version | It began with no proof, and the update's links would have ended one | It takes over the target's proof, and is told of each link |
| The new version, after pruning | Each shared file had lost a name | It is told of each unlink |
| The hook, before its command | It shared nothing with the store | `Completed` carries a digest of all files' inodes and times. If the hook finds the same, it reads nothing |
| The hook, after its command | Pruning had moved the times meanwhile | Pruning waits for the command |

The same update now reads 1.0 times the bundle. The four were measured only together. Pruning already hashed no file that
another tree links to.

## Options

It would have been less code to excuse any change of time that comes with a change in the count of names. But the looks are
2 s apart or more, so a write with a forged date in that time would have gone unseen. The store instead looks just before and
after its own call, and passes that pair to each proof of the bundle that last saw the file as it was before. The window
is the one that its own writes have: one tick of the kernel's clock.

The store's reading serves only a command's first turn. A repeat reads again, and so does any turn on tmpfs or with coarse times.
