# Two simulator tests have no margin (open)

**Found by** the suite. `Pollution.ByOneMemberInTwentyCostsAtMostHalfAsMuchAgainAndTheCulpritIsNamed` took 64.8 s against a limit of 61.6, and
`Urgent.GoesFirstThroughAGatewayAndItsCast` gave 1.252 against 1.25.

**Cause.** The fix for XFS gave every large staged file its length at once. That one more call dealt the simulator's dice afresh. With a member that sends wrong mixes,
16 seeds took 47 to 65 s, and four of them were over 61.6. A peer learns who lied only once it has the segment again, up to 25 s later, and loses more segments meanwhile.

**What we did.** The call is now made only where it is needed, so the tests run as they did. That mends no weakness: another change can make them fail again.

**Not tried.** Shunning a peer at its first proven lie, or fetching a spoilt segment again before any other.
