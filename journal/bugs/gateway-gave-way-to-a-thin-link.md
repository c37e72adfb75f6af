# A gateway gave way to a far thinner link, and stayed away

**Found by** a model testing the change that brought it, before any release. A box with `--down 20mbit` gave way to laptops whose way out was 0.5 Mbit/s.
The camp had 24 of 100 MB after 75 s, where it had been complete in 44 s. A slow disk did the same.

**Cause.** [A gateway that lags](../design/swarm/a-gateway-that-lags.md) could come back only while it followed a cast, and only in the first 15 s.
A small camp has no cast, and a capped machine does not listen to one. One that did come back gave way again within seconds, since it was held against its link.

**Fix.** Whoever gave way comes back once it has room, is not behind its site, and gets under four fifths of what it delivered, however late, and with or without a cast.
It is then held against what the others fed it, for two minutes at first. If it loses the job in another way, it can come back again.
It also keeps its place if its uplink seems thin, which it does beside members with thin downlinks.

**Tests.** `LaggingGateway.ComesBackAndStaysIfTheOthersWayOutIsFarThinner`, which had a third of the bundle at most without the fix, `Lagging.EndsHoweverLate...` and `Electing.CountsTheWinOfOneThatWasMissed...`.

**Cost.** Trying the successor takes about 7 s. On real processes the capped camp takes 48 to 49 s, against 44 s before gateways gave way.
With the slow disk and one laptop it takes 116 to 125 s, against 112 s. In the two of those runs that were read, the last megabyte or two came by the thin link.

**What failed.** The first test gave the laptops thin downlinks. There the box loses the job by its score, as it did before the rule, so it showed another fault.
At first a box that had come back lost the job for good to a lossless laptop, probably by the one more go that a wired member has.
The first fix took a capped box's own rate for the site's. Beside a fast cast that it does not listen to, the box gets little, so it took the job from a good successor: 101.5 s, where a healthy camp takes 34.5.

**Later.** A capped box that lost the job by its score [now comes back too](capped-box-lost-the-job-for-good.md).
