# One hung share must stop only itself

## The problem

The store had one thread for work and one for reads, and each step of the first visited every bundle. With a published
folder on a share whose server had gone, a second bundle on the local disk never went out, and the peer could not exit.

## Options

Only the third was built, so the others are reasoning.

| Option | Why not |
|---|---|
| Two threads for each bundle | 2,000 threads for 1,000 bundles, and the simulator steps from one thread |
| A file system that runs each call on a helper thread, and fails it after a time | A hand-over for every call. A write or rename that is given up may still happen later, which the install's ordering cannot allow |
| A job for each bundle in each lane, and a new thread when one is held up (chosen) | |

`store::Schedule` orders the jobs by when they are due, and lets any thread step any job that is not running. The daemon
still has one thread for each lane. A watcher replaces one whose step has taken 200 ms, and the old one ends when its step
does. On a slow disk that only lets another bundle work during a long sync. The simulator and `import` step as before.

## What lanes alone did not cure

- **Every bundle looks at every seed,** so one hung seed stopped them all. Each seed now has a probe as a job of its own,
  and a bundle looks only at seeds that have answered since it opened. The patience is 15 s, because a seed that is
  skipped for merely spinning up would cost its whole download. A seed that hangs while a bundle reads it still holds
  up that bundle.
- **A holder whose reads hang went on offering.** Its child named it as a culprit 8 s later. The bundle's offers are now
  taken back after 5 s, and its waiting reads are answered, since a child has only 32 reads at a time.
- **Segments that wait for a hung disk** counted against the 32 MiB at which all fetching pauses. They no longer do.

## Cost

An idle peer with 1,000 bundles of 20 kB took 5.0% of a core, and 0.5% with 100 (one run, on a loaded machine). With 400
bundles, 89% of the time was on the work lane, spread thinly over the look at each bundle's files every 2 s.

Ending long rests on a common grid of 250 ms was expected to save wake-ups. It gave 1.8% against 2.0% with 400 bundles,
and the same number of context switches, so it was left out.

ThreadSanitizer reported nothing in the system tests of updates and versions, or with 400 bundles in one transfer.
