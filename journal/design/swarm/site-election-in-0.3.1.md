# Site messages, version 3 (as of 0.3.1)

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

These messages choose a site's *gateway*, the member that fetches from outside it. They travel on channel 4 of the
[link](../net/link-in-0.3.1.md), whose version they share. Any of them may be lost. Sites describes what users see.

A message is the byte `0x40` (a list), `0x41` (a redirect), `0x42` (an appeal), `0x45` (an ask) or `0x46` (its answer), then up to three *candidates*, the best first. Any other length is dropped and counted.

| Bytes | Field |
|---|---|
| 32 | The candidate's identity |
| 16 | Its IPv6 address, or its IPv4 address mapped to IPv6. Zero for the sender itself, and if the sender knows none that the receiver could use |
| 2 | Its port, little-endian |
| 1 | Its score |
| 1 | How long ago it last stood, in units of 50 ms |
| 1 | Its wins: 0, or one more than the gateway that it has beaten in a challenge had |

A *probe* is several messages of 1,100 bytes, sent at once: `0x43`, the message's number from 0, and zeros. The receiver answers
each but the first with `0x44`, the number that have come, and their rate in bytes a second as four little-endian bytes.

## Who is inside

A neighbour is inside if its least round trip is under 1.5 times that of the closest peer, unless both have labels and they differ. That
limit is at least 10 ms and at most 25 ms. An unlabelled peer with nobody under 10 ms needs three such neighbours. With equal labels
the limit is a third of the shortest round trip to any peer with another label, but at least 50 ms and at most 150 ms. It
is 50 ms until such a peer has been met, and meanwhile a peer with the same label beyond 300 ms shows that the label means
nothing, so the first limit applies. Once any peer with the same label has been within the limit, every such neighbour
under 300 ms is inside too if it is a candidate or has sent a list. Whatever its label, a neighbour under 10 ms is inside if
its address has come in a LAN beacon.

Peers in a town can be at all distances from each other and share no link. So, unless a labelled peer has met another label, it
has a site only while its closest outsider is over twice as far as the median neighbour that would be inside.

## The election

A peer stands while it has something to fetch, has a neighbour inside, and has met a peer outside, which with its own label must be 300 ms away. Its score is
4 log2(1 + r), where r is the rate at which it can send inside the site in kB/s, or its cap if that is lower. Until its
uploads have met a limit, r is at least what a probe of four packets has shown, up to 2,000, and exactly that if it is under 250. Where its batches meet a queue and yet pass over twice as fast as it sends, it shares a channel, and r is their rate. It counts up to 2,000 or eight times the rate
of what it receives, whichever is more. The gateway adds 8 and the other two candidates add 3, so that places change only for
a clearly faster member. A member adds 12 once it has shown that it hears 85% of what the site sends it, and 18 more
once it has lost next to nothing of 120 packets, as on a cable. Each of up to two lost challenges takes off 6. A member that is not on its own list has the score 0. Candidates are ranked by wins, then score, then
identity. A peer gives up its wins when it stops standing, is beaten, or fetches over twice as fast as it can send. Once in a transfer, a member that
loses next to nothing and has the higher score takes on the leader's wins.

Members leave the job to a gateway that casts only while the site has sent them something useful within two *patiences* (see below). After that they
stand and challenge as if there were no cast. A peer that has got nothing for that long, and that no outsider answers, has no wins and the score 1, or 2 as the gateway.

Every member keeps the best three that have stood in the last 6 s. Four times a second it sends them to one random
neighbour inside, and it sends them to eight when a new one comes first. Candidates connect to each other and always
send to each other. A member that ranks itself or the hearer too high is answered at once. Each remembers the last 16 that
fell off its list, and ignores older word of them.

| A peer | When |
|---|---|
| becomes the gateway | It has been first for 120 ms, or for 1 s while the site is feeding it. A candidate skips a better one that is its neighbour and has not stood for 1.5 s |
| gives way | Another is first. If it has had the job for 1.5 s and is bringing data, only once a member has sent it something useful |
| challenges, for one *patience* (3 s and three round trips to the source) | As the runner-up: after 1, 4, 16 and so on patiences of one gateway, counted afresh if the site's rate halves, and only with six patiences of the transfer to go. The first two times, only if the gateway gets under 85% as much of a probe of 16 packets as the runner-up would, or takes them less than twice as fast as it feeds the site. Also when it has gained nothing for a third of a patience. As any member: it has gained nothing for a whole one. About one in a neighbourhood does that every 4 s |
| wins | At the end of its challenge it gets most of its data from outside, and both its total and its uplink are 1.2 times what it got before. It must not have been behind for a whole patience within the last four |
| tries outsiders, for one patience | Neighbours inside hold 3 s of data that it lacks, or 8 s if its downlink seems full. It has had a second to measure its rate inside. The data must be over two segments, except for a gateway that has none left to start. About two members in a neighbourhood start each second |

A gateway or challenger fetches from outside only what no neighbour inside holds or has claimed. In case the claims are
false, it drops that rule for one version, for a minute, once that version has gained nothing for 15 s although members
held or claimed some of what is missing. A peer that has stopped fetching from outside gives up a claim that would take it over
2 s and four times as long as the site needs for as much. A trial fetches second copies of what is inside. A member that hears under half of what the site sends it makes none.
It goes on while the peer is behind and receives 1.4 times as fast as before. After one that fails, a peer other than the
gateway waits 10 s, and twice as long each further time. A peer that catches up stops, once a quarter of what it receives comes from inside. If it falls behind again within one
patience, it resumes at once and does not stop for catching up until four have passed, and twice as many each further time.

A peer does not count as behind while a shared channel holds it back. For that, its probed uplink or that channel must be 1.5 times what it receives,
and for a gateway 1.5 times its present uplink too, once that has met a limit. Within the last two minutes, while it fetched only inside, its data must also
have met a queue of over 20 ms, and an outsider's report one of over 20 ms and over half as long. It pings an outsider to see that.

## Redirects

While a member that is not the gateway is still fetching a version, it tells outsiders nothing of which segments it has.
It sends them a redirect that names the gateway, while they want news: at first often, and then once a second. An outsider that is fetching,
and has fewer than 6 outside neighbours that have not redirected it, dials that address. It goes on to 16 if it is *short*: it has had
no [relay](hops-in-0.3.1.md), nor a source with room, for one patience. It also dials if the member is no more than 1.25 times as far as its relay. If it is not the
gateway's neighbour 250 ms and three round trips later, or was given no address, it sends an appeal that names the gateway to
one of the members that redirected it, four times a second. A member serves an outsider for 10 s after each appeal.

## Finding the nearest outsiders

A gateway, or a peer on its own that has been redirected, sends an ask to its nearest outsider, and to its relay or another of its four
nearest. The gap starts at 250 ms and grows by half each time. It starts afresh when the nearest or the relay changes.

The answer names the sender's own relay, one of its nearest outsiders, and others that are about as far from it as the asker is. There the score
is 8 log2(1 + t), for a round trip of t ms from the sender. The asker adds its own round trip to the sender. It dials the peer if that sum is under five times
the round trip to its relay, and on average waits a quarter of the sum for each dial. It keeps its four nearest outsiders and its relay as neighbours.

## Addresses

An address is passed on, and is dialled, only if it means the same machine at both ends of the connection that carries it.
So a loopback address crosses only a loopback connection, and a private one never reaches a public one. In a message such an
address is replaced by zeros, and the candidate still counts in the election.
