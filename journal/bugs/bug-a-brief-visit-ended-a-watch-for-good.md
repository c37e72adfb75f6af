# A brief visit ended a watch for good

**Found by** a model testing [mentions](../design/fleet/mentions.md) with real peers.

**How it showed.** A laptop that kept its camp's cards joined during `kestrel fleet --wait`, and was suspended 3 s later. The command and the page then said "The fleet is still answering" for as long as they ran. A fresh count gave a go.

**Cause.** The laptop had mentioned the cards, and was gone before the request for them. The watcher waited for every card that had been mentioned.

**Fix.** A mention says whether its card is bad news. Other cards hold up the count only until they have been asked for 15 times with nothing else on its way, which took about 45 s with real peers. The watcher still asks for them after that.

**What is left.** Bad news holds up that watch, even if its machine is not on the roster, since a mention has no name. A fresh count ends.

**Test.** `LaptopsThatAreOff.HoldItUpOnlyForAWhileIfTheyHadFinished`. **Cost.** A byte in each mention.
