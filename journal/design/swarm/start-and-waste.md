# Where unicast's time goes

All figures are simulated, from 4 to 12 seeds unless said. Each row is one change, but the tree differed between rows.

**The account.** One timeline of 29 laptops at 20 Mbit/s, 600 ms and 30% loss took 45.5 s for a bound of 36.6. The start cost 3.9 s, headers 1.8,
the tail and the unluckiest peer 1.6, useless packets 0.7, idle links 0.6 and control traffic 0.3.

| What a trace showed | Change | Before; after |
|---|---|---|
| A slot or a stall held packets past the time at which the parent took them for lost | Go by time only when nothing follows them | Useless on time slots 3.3%; 0.8%. On a cellular link 2.9%; 1.7% |
| Each top-up could overshoot | Aim two deviations under the need, not one | Useless behind a policer 1.9%; 0.9% |
| A request that waited behind others at a relay was ended as dry, and its packets thrown away | Its wait begins with its turn | Useless in the first 11 s of the fleet above 4.1%; 0.5%, which is 0.23 s |
| A fat source stayed at one child's rate, since batches show the tighter link | An uplink with no queue grows at once | Camps lose 3.27 s at the start; 2.85 |
| A policer passed the first batch at 200 Mbit/s, and the budget followed. Children of fat sources flooded each other's thin uplinks | Stake at most 1,700 packets. A source that has met no limit promises more | Not measured alone. With the row above, five rough kinds of link dropped 8.4% of 20 MB; about 5% |
| Four parents of 5 packets a second held the last piece for 5 s | A far faster one may join | That tail is gone on its seed |
| An uplink of 100 kbit/s dropped 90% for 30 s, so no pair arrived to time it by | The guess falls until it is timed | Not measured alone |

**What failed.**

| Tried | Result |
|---|---|
| Offering a segment when it is requested, ahead of its first packet | The start cost 4.9 s, not 4.5 |
| Starting an uplink at twice its batches' rate | Camps lose 2.5 s, but the fleet above 6.0 |
| Giving away the grant of a parent that is about to run out of work | No faster, and 3.7% dropped against 2.1% |
| A shorter wait to meet the site | First data 0.16 s sooner, and the last peer no sooner |
| Wrong guess: that helpers ended the relays' requests | Holding them off left 4.4% useless |

Two changes gained a little and were left out for their risk to thin links: a longer opening of uplinks with more children for each source (0.2 s), and raising a
ceiling to what a flood had delivered (0.01 of the bound). Headers were left alone. About three of their 58 bytes could go, which is 0.26%. Larger symbols would gain 0.7%, and
lose paths of 1,280 bytes.

**Left.** That fleet still takes 1.24 times its bound. A handshake, the index and a request take three round trips before any data, and each hop from
the sources about one more. Requesting segments before the index has come would save one.
