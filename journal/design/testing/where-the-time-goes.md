# Where the time goes at full size

## The questions, written before the runs

One machine with 32 cores carries about 1,000 idle peers, or 20 that take 12 GB at full speed. It cannot answer these:

1. Do 5,000 real peers that start together hear of a version, get a small bundle, an update and a go as fast as the simulator says?
   That needs about 256 cores for ten minutes.
2. How long do 12 GB take to 5,000 laptops in camps, when the publisher, a tenth of the laptops and one camp fail at the peak? Where does
   that time go, and why are the last ones last? A rehearsal on a few machines sets the rate and the cost.
3. With 40 camps that feed each other at 200 Mbit/s, some camps' casts starved while their members served other camps. The simulator does not show that at the sizes
   that it can run. Which remedy works? That needs 30 camps on 130 cores, for three minutes each.
