# A thin policed link with jitter was flooded for good

**Found by** the property test of changing links, as a fresh peer that got 3% of its link. Four laptops behind policers of 0.7 Mbit/s did not finish 3.5 MB in 200 s, on six seeds of six. The bound is 40 s.

**Cause.** Jitter hides skew. The other test goes by whether the packet after a received one arrives, and what a policer lets through comes in runs. So the rate grew to 200 Mbit/s with 99% lost, and nothing but data got through.

**Fix.** Under 15% of a thousand packets is a flood however it is spread, and is never accepted as the link's own loss. Eight seeds took 48 to 120 s.

**Test.** `Rates.ComeDownFromAFloodOfAThinPolicedLink`.

**Cost.** The figures of `policer`, `heavy_loss` and `long_bursts` are as before. Such a link still drops 50 to 80% of what it is sent, since each ceiling lapses into another flood.

**What failed.** That test took outages for floods, until a downlink left out what was lost in a silence. Waiting for 80 runs of losses instead missed the flood.
