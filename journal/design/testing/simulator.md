# The simulator

## The problem

No test bed holds 5,000 peers, and rate control needs many quick experiments. The full fleet with 100,000 packets is
about 8 x 10^8 datagrams. That calls for all cores, and yet a run must replay from its seed.

## Windows, not a shared event queue

Time moves in windows as long as the least one-way delay, so nothing sent in a window arrives within it and hosts need
no order among themselves. Datagrams are ordered by time and then by a number that depends only on the sender and its
count. Each host has its own dice. A test compares one thread with three.

Sites broke this at first sight: a host reaches its site's queue with no delay, which leaves no lookahead. Two ways out
were considered.

- Move part of the delay ahead of the site's queues, and make each site a task like a host. That changes the model, and
  a site with no delay of its own still has no lookahead to the next.
- Carry all site queues in one serial pass at the end of each window. This is exact.

The second was built, and the first was not. The serial pass costs little while about one copy crosses each site's link.
It would limit a large fleet on shared radio channels, where every packet goes through it.

The thread team has no barrier: the caller waits for tasks, never for threads. On a busy machine a barrier waits for
whichever thread the kernel has set aside.

## Where the time goes

With 200 peers and 16 MB on four threads, a datagram cost about 5 us of CPU, the peer's own work included. The machine
was heavily loaded, so these are rough. The allocator took a fifth of the time, and the first read of a datagram that
another core had written took 7%.

| | CPU seconds, two runs | KB a host |
|---|---|---|
| At first | 25.3, 22.6 | 600 |
| Sort keys kept in the mailbox, and datagrams prefetched | 21.5, 21.9 | 600 |
| The same with mimalloc preloaded | 18.0, 19.5 | 730 |

The prefetch stayed. mimalloc is not linked, because the daemon does not use it and it adds a fifth to the memory figure
that the simulator reports. Preloading it for a long run gives the same result sooner.

## Making room for 5,000 peers with 12 GB

The true job is about 9 x 10^10 datagrams, so an hour on 28 cores holds a part of it, and speed decides which part.

| 400 peers, 9 s, two threads, all run side by side on a busy machine | CPU us a datagram |
|---|---|
| Before | 4.84 |
| Datagrams reused within a thread, and prefetched only once due | 4.04 |
| Before, with mimalloc on huge pages | 3.71 |
| Both | 3.00 |
| Both, built with a profile, link-time optimisation and `-march=native` | 2.85 |

All but the last gave the same result. That one differed (we suspect fused multiply-adds), so its 5% was not taken. In a
second series, against 3.15 for mimalloc, jemalloc on huge pages gave 3.29 and a tuned glibc 3.60.

We expected the windows to limit the threads. They do not: 5,000 peers now keep 7.7 of 8 and 9.2 of 10 threads busy on a
loaded machine, and the thread team is unchanged. More threads were not tried. What is left is flat: no function of ours
has over 4%. Packing each mailbox into one buffer might save part of the 7% spent on fetching datagrams, and was not built.

### What to scale

Symbols k times bigger cannot fit a datagram, but they are the same as rates and bundle both divided by k. The other way
keeps the rates and divides only the bundle. We ran both against the true job, with 40 peers and one seed:

| | Last, over the bound | Control | Useless | Queue drops | Queue delay, 95% | CPU seconds |
|---|---|---|---|---|---|---|
| True: 12 GB at 40 Mbit/s | 1.067 | 0.83% | 0.15% | 0 | 47 ms | 2,106 (before the speed-up) |
| Bundle / 4 | 1.070 | 0.84% | 0.15% | 0 | 51 ms | 430 |
| Bundle and rates / 4 | 1.070 | 0.84% | 0.12% | 0.16% | 78 ms | 691 |
| Bundle / 16 | 1.091 | 0.88% | 0.28% | 0 | 59 ms | 108 |
| Bundle and rates / 16 | 1.105 | 1.22% | 0.17% | 1.5% | 127 ms | 215 |

The smaller bundle won. Both have 1/k of the segments and both err on the slow side. But lower rates leave fewer packets
in a queue, which the rate control feels, and they cost 1.6 to 2 times as much, because timers still fire for the whole
hour. `fleet-12gb.toml` takes 30% of the bundle. At about 65 CPU-seconds for each simulated second that should be 45
minutes on 28 cores. On a busier machine the start cost 13% more, so a third would leave nothing in hand.

It keeps the index at its true 890 KB, because the index matters: with it, 5,000 peers take about 12 s to reach full rate.
That is 0.35% of the true job.

Nothing was seen to overflow or to slow down with time. The true run lasted 3,657 s, and 400 peers with 3 GB (1.091 times
the bound) cost 235 to 302 CPU-seconds for each 50 s, following the machine's load. Memory for a host was 2.7 MB with
3 GB and 3.2 MB with 12 GB.

## A wrong guess about the store's time

The first model held a store step's notices back for the time that its disk calls would take, while its writes took
effect at once. The fault suite then saw progress go back with no `discarded` event: a kill fell between the write and
the delayed notice. The real store announces a discard before it writes, so the model had reversed the order. Now a
step and its notices are one instant, and the lane rests afterwards.
