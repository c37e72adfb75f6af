# Shutting out a lost laptop, and replacing a key

## The problem

A stolen laptop fetched the next version and counted towards the go. Its `fleet.toml` admitted any number of new identities, so a list of blocked ids would have cured
nothing. The only cure was a new fleet, and a visit to every machine.

The starting point was a design on paper, with the three rules that now open `docs/formats/trust.md`. They held. Much around them changed.

## What changed from the paper design

Sizes are for 5,000 machines. The paper design's are arithmetic, since it was never built.

| On paper | Built | Why |
|---|---|---|
| A key set with a generation, and a policy with four hashed lists that travel as index pages | One kind of signed entry, merged by union | Two key sets of one generation would have needed a winner, which could bring a retired key back. A later revocation is 179 bytes, against about 20 kB of pages. The first is 160 kB against 80 kB, since ids are whole |
| A cast key on every card, and a list of them on broadcasters | Seals go to the identity itself, mapped from Ed25519 to X25519 | Cards of earlier releases have no such key, and a listening site has no card. Now an id is enough, and a fleet with no policy has the same cards as before. The price is one key for two purposes |
| A peer adopts a head only after saving its policy | It adopts at once, and lets nobody in while it holds a version whose records it lacks | Saving first would keep a full disk from hearing the withdrawal that frees it, and does nothing against a file that is lost later |
| The publisher takes a census after each publication | First contacts note whom they meet, and `revoke` asks them | The census would cost every fleet traffic, and miss a laptop that was on only between two publications |
| A refused machine gets the policy without its lists | Anyone with the secret gets the records | After rival revocations two halves may refuse each other, and would never hear of each other's thief. Broadcasts and sticks show the same bytes anyway |
| A peer leaves a void head for a valid one with a lower number | Each replacement opens 2^53 more numbers, and the next publication passes the thief's | Numbers are compared in the store, the census, the verdict and exports, and all rely on their never falling. What is left: if the publisher never heard the thief's version, the operator must give `--number` |
| The join key derives from the publisher's key | It is random | Repeating `revoke` makes a new one if the file is lost |
| Revoked ids never return | Those revoked by a key that was later replaced stay out, but `admit` takes them | Voiding them would let the first thief back in. Keeping them for good would let a stolen key destroy the fleet |
| The verdict names a publisher that had not heard | `publish` refuses if its fleet file or the newest head shows that it has not | Afterwards is too late, and the news reaches it with its first connection |

One `Gate` owns the endpoint, and the other parts hear only of admitted connections. So no channel has a check of its own, and the relays and searches that were written
at the same time needed none.

## Wrong guesses

- **That refusing a replaced key's heads was enough.** A newly enrolled laptop took the thief's head from an honest peer's greeting, a round trip before that peer's records. A connection now
  waits until those are in, and the fleet file says how many replacements to expect.
- **That a cast's key could go to any member.** One that had not heard would pass it to the thief, so it goes only between equal records. Then 21 of 60 seeds hung: a peer that heard a call held
  its unicast back for a key that never came. Calls are now sealed under the records' hash too. That cured the hearers. Seeds in which the only holder was a program that never took any records still hung,
  and I took that form out of the suite. That was wrong: [the wait had no end](../testing/changed-tests.md#the-thieves-that-ignore-the-records). It has one now, and the form is back.
- **That a waiting machine should have no part in the verdict.** A laptop that was wiped after a revocation waited, and its old identity still counted as off and complete: a false go.
- **That a head could name the number of retired keys.** The fuzzer merged two replacements of one key. The count stayed, the policy went, and its versions were never covered again.
- **That files should be written before the fleet is told.** A full disk would then stop a revocation, and a crash could leave a fleet file that named a decision which nobody had.
- `rollback` after a replacement offered to sign the thief's content with the new key.

`revoke` goes ahead without a first contact that is down, and names it. Refusing would be safer for the laptops behind it. But those need only `admit`, while a revocation that is held up leaks data, and the
stolen machine may be that contact.

## Figures

Simulated, with one seed: a resting fleet on 20 Mbit/s links with 30% loss and a 100 ms round trip. The first revocation lists 5,000 absent machines besides the peers. This is the scenario of `Revocation.ReachesARestingFleet`,
with the number of peers that had heard sampled every few seconds.

| | 41 peers | 1,001 peers |
|---|--:|--:|
| First revocation: records | 161 kB | 192 kB |
| All have heard within | 20 s | 50 s, and 997 within 30 s |
| Sent by each peer in 2 minutes | 252 kB | 328 kB |
| Next revocation: all have heard within | 6 s | 10 s, and 836 within 2 s |
| Sent by each peer in 2 minutes | 16 kB | 11 kB |

| Change | Before | After |
|---|--:|--:|
| Requests that grow to 64 pages in place of a fixed 16, together with half the wait for a nearer source: 41 peers have all heard within | 40 s | 20 s |
| Not dialling an address at which a connection already waits: what a machine that is shut out sends in a minute | 68 kB | 14 kB |

The two fault situations passed 1,000 seeds each, and rival policies arose in 398 of the first. With one safeguard taken out at a time, 60 seeds caught the missing close in 12 and the ignored basis in 1. They missed
the lock after lost records and the renewal of casts' keys, so those have named tests. `scripts/teeth` has all four.
