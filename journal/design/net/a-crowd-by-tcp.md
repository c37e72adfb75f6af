# A crowd by TCP

**The problem.** The goal was 200 kB for 1,000 laptops that have only TCP, at one first contact, within a minute. Of them, 638 had it after 210 s.

Figures are single runs with real processes, on links with no delay or loss. The first contact had one core and all the laptops shared two, which were full. The machine was busy.

| Case | Change | All have it | The go | TLS handshakes |
|---|---|--:|--:|--:|
| Published to a connected crowd | Streams count as delivered, and lanes are shared out | 21 s | 28 s | 14,800 |
| The first contact starts, and the crowd has been calling | The same, and an old share is renewed by one lane | 85 s | 91 s | 16,000 |
| The same | Young calls are not displaced | 65 s | 75 s | 7,600 |

In the last run 910 had it after 37 s. The rest were probably waiting out their gaps between dials. The first contact took 400 to 420 MB, most of it for 4,096 lanes.

## Sharing lanes out

| Option | Verdict |
|---|---|
| Keep half of the room for those with under three, as before | The first hundred keep twenty each for good, so 1,365 callers fill it |
| Refuse, and let the caller back off | Each busy caller would learn by 13 wasted handshakes. Not built |
| **Tell each caller its share, and take a lane back from whoever has most** | One header. The listener holds as many callers as it has lanes |

## Handshakes

Only 256 calls may be without a ticket, and a newcomer displaced the oldest. When all came at once, most were displaced halfway, and then waited for up to 30 s.
Now a call stays for 3 s unless its address has over three, and newcomers wait in the kernel. The cost: a flood from 86 addresses or more now holds members up by filling that
queue, where before it displaced them. Gaps between dials have a random part.

## Wrong guess

The first run had the first contact on the laptops' three cores. It got a thousandth of them, and nobody had the bundle after two minutes.
