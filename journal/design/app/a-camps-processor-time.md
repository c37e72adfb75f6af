# What a camp of 20 laptops costs its machine

**Problem.** Nine minutes for 12 GB need 300 Mbit/s at 30% loss. In [the full-size run](../testing/where-the-time-goes.md) a machine with eight cores spent 14.8 ms on
each MB of each laptop, and could afford that rate only at about 10. A listener's own process took 7.9.

Local figures are from one camp of `fleet-rig --lan` on eight cores of a busy Emerald Rapids guest, with 1.2 GB, and are in ms for each MB of each laptop. Neighbours move them
by a quarter, so two builds were compared as the odd and even listeners of one camp. The whole machine was sampled with `perf`.

## Where it went, at b0f73029

| | | Whose cost |
|---|--:|---|
| Solving and ranks | 1.0 | The product's |
| Writing: the page cache, starting the writeback, and dropping the pages | 0.55 | |
| The cipher, when its bytes are warm | 0.35 | |
| Two fingerprints, and the hash | 0.34 and 0.24 | |
| The kernel's receiving | 0.3 | Three tenths of it is for packets that the emulator then drops |
| Copying what was read back | 0.17 | |
| The heap, and all other logic of both threads | 1.3 | |
| The emulated link: each datagram was copied to a cold buffer, and opened from there a turn later | 0.9 | The rig's, inside the process |
| The thin disk: making the stream, and the kernel's copies | 0.45 and 0.7 | The rig's |
| The gateway's loop, spread over 20 | 0.6 | Over a quarter is the switch and the emulator |

A listener's loop wakes 5 times for each MB, and its disk's thread 3 times. It has about one page fault, and logs no packets. So waking, system calls and syncs, which we had suspected, hardly show.
Nearly every line above is a wait for memory.

## What each change gained by itself

| Change | Gain | How it was measured |
|---|---|---|
| *Rig.* A datagram that has crossed the emulated link by the time it is read is handed over in place, and the others are prefetched | 0.48 of a listener's 4.91 | One camp |
| *Rig.* The thin disk makes its stream with vector instructions | 0.26 | Its stage in two profiles |
| *Rig.* That, and `check` reading large files past the cache | 18 s of a core for 32 | 20 copies, one run each |
| *Rig.* No firewall on the bridge. It had looked at each of a multicast's 19 copies, inside the caster's `sendmmsg` | 0.55 of a gateway's 9.1 | Two profiles. Four camps finished in 27.8 and 27.2 s at the median, against 27.3 |
| *Rig.* `--trunk` sends each run of datagrams between machines as one packet | 6.6 times fewer packets | Eight camps in namespaces, with the same times |
| *Product.* The keyring made and destroyed an entry for each datagram | About 0.05 | Samples of the heap's functions |
| *Product.* A segment that lies in one file is checked in the buffer that the disk filled | 0.10 of 4.16 | One camp |

Together, in three camps that mixed the two builds, a listener took 5.54 against 6.52, 4.60 against 5.22, and 4.45 against 4.93. Whole camps run by turns could not show that here:
the machine took 7.76, 6.15 and 6.48, against 7.13, 5.81 and 7.58 before. The same build varied by more than the gain, so the rows for rented machines below may also owe something to their hosts.

The product gained 3 or 4%, and the rest was the rig's. **Half of 5a6e004d's time for a listener is still missed.**

On rented machines, with 20 to 24 camps at 300 Mbit/s, these are medians from the 40th to the 100th second. Each row is one run, and the machines were not all the same.

| | Machine | Of that, stolen | Listener | Its loop | Gateway | Thin disk | MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| b0f73029, 12 GB | 11.95 | Not recorded | 7.03 | 5.23 | 18.1 | 1.03 | 23.0 |
| Its program, the cheaper thin disk, 3 GB | 12.01 | 0.68 | 7.66 | 5.48 | 21.2 | 0.86 | 23.5 |
| And the trunk | 11.99 | 0.66 | 7.40 | 5.03 | 20.1 | 0.88 | 23.1 |
| And the emulator, the keyring and the gateways' fix of fcd79056 | 9.35 | 0.75 | 5.68 | 3.41 | 16.3 | 0.73 | 24.4 |

## What failed, and wrong guesses

- **The tunnel.** In the full-size run, 2.6 to 10 ms of each machine's time belonged to no process of the run. We took that for the tunnel between machines, and built the trunk before
  a profile had come. The tunnel took only 0.7. The rest was time that the host had stolen, which the rig had counted as busy. It now records that too. Without the stolen time,
  the trunk's row above is 10.6 against 11.3.
- **Switching on another core** (RPS on the bridge's ports) took 0.35 off the gateway's loop, but cost the machine 1.0 and the camp 2.5% of its rate.
- **Writing past the cache** ([a prototype](direct-writes.patch)) took the disk's thread from 0.86 to 0.65, and the machine from 5.52 to 5.39. On rented machines the cached write costs
  0.6 to 1.0, since fresh pages are dearer there, so it might gain 0.5 or more. But the thread then waits for each write, a slow disk can no longer join them, and each segment's two ragged
  ends are placed later than its middle. It needs a rule for which disks are fast, and trials on slow ones, so it is not in the program.

## What stands in the way

In a quiet minute a listener now takes about 3.9 here: 3.0 on its loop and 0.9 on its disk's thread. About 0.4 is still the emulator, for the datagrams that are not yet due when they are read. The rest is
[the eight passes over each byte](a-packets-path-by-stage.md), none of which is worth a tenth. A segment and its packets are 4 MB, so the solver reads each packet twice from outside the core's cache.
