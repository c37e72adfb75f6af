# What could be removed from the source, and what could not

`src/` had 96,204 lines at 5a6e004d and 106,066 at b0f73029. The aim was to come back to the first figure with no change in formats, and none
in what users see. **That was missed by far: 538 lines went, of 9,862.** Half of those were moved, and not deleted. Lines are counted by `wc -l`.

Of the C++ at b0f73029, 79,645 lines are code, 14,072 are blank, 3,759 are comments, and 7,787 are includes and namespaces.

## What went

| Change | Lines less in `src/` |
|---|--:|
| Each message states its layout once, in `lay_out`, and `Codec` reads or writes it. This is after the 142 lines of `core/base/codec.hpp` | 227 |
| Members that nothing read, a class that only forwarded, and includes that nothing needed | 44 |
| **Moved** to `sim/netem`: recorded traces, CoDel, slots, policers and stalls, which only the simulator and tests could switch on | 267 |

The control socket, the census, the trust messages, lists of heads, repeats, a head's fixed fields and the records of publications and of hooks use `Codec`.
Writing takes a copy of the message, so that a layout may assign to its fields in both directions. So it is not for data packets.

The emulated link now has its own plain queue of ten lines. A test checks that it gives the same times as the simulator's.

**How the formats were checked.** One program was linked against the old libraries and the new. It gave each of eleven parsers 1.5 million seeded
inputs, random or mutated from accepted ones, and hashed whether each was accepted and what it held or was written again as. Every kind of message was accepted at
least 24 times. Ten hashes agreed at once. The eleventh showed that the new code refused a trial's record whose checksum was right and whose
names were out of order, which the old code took. That was mended, and all agree. A head's fixed fields were checked only by the tests.

## Where we looked, and the wrong guesses

The first guess was that a tree which had grown so fast would have thousands of lines that are dead or written twice. It has not.

| Search | Found |
|---|---|
| Every symbol's references, by clang's index, and the symbols that only tests link | Five functions that nothing called. About 60 more lines serve only tests and benchmarks, such as `memory_bytes` and `SignedHead::parse`. They stay, since they are members in headers that everything includes |
| Runs of five or more equal or like lines | 58 pairs. Most are includes, and the frames of commands and classes |
| Functions that share most of their runs of four tokens | No pair worth over about ten lines, apart from the messages |
| Options that only tests set | The simulator's queues |
| Unused includes, by `clang-include-cleaner` | About 130, most of which pass on another header that is needed |
| Reading nearly all of `app/cli` and `store/records`, and much of `app/console` and `app/node` | We estimate 1 to 2%, in pieces of two to ten lines |
| Code for old programs | Under 20 lines are marked so in the catalogue and in `publish`. Both places also serve `rollback` or the choice of a number, and stay |

`Codec` pays only where the fields are plain. Tried on `link::Hello`, it saved two lines, and was dropped. The reports of `swarm/wire` and
`swarm/cast` pack and round their fields, so that reading and writing really differ. Coverage and `scripts/ablate` were not run for this.

Two more ways were weighed and refused. Joining small files saves about 15 lines of frame for each, and no logic. One table of commands would be
about as long as the constructors that it replaces.

## What stands in the way

The growth is behaviour. Since 5a6e004d, `app/host` has gained about 1,900 lines, `app/node` 1,200, `swarm/cast` 1,100, `app/cli` 1,000 and
`app/console` 600, in a release that adds TCP, several uplinks, signed settings and serving files. So the rest goes only with a feature, or with a redesign that
changes a format.

| Candidate | Lines now | Why it stays |
|---|--:|---|
| The store as one plan over trees that never change, with segments by hash | 30,600 in all of `store` | It changes the stored format, and each guard has a promise and a test |
| Cards that take one route to the anchors | 8,000 in `fleet` | It changes the wire |
| Looking for keys inside archives and disk images, beyond what libarchive does | 1,116 | `publish` would miss keys that it now refuses |
| Taking over what earlier releases stored: `store/upgrade`, `old_wishes`, `earlier_switch` | 714 | Those folders must open whole |
| `kestrel demo` | 662 | It is a documented command |

The last three together are a quarter of the gap. Only the first two could close it.
