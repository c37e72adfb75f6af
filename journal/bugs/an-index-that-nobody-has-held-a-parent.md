# Waiting for an index that nobody had kept a parent from serving anything else

**Found by** the fault suite, on mixed seed 52190. It is probably what had twice been seen behind two relays with two publishers.

**How it showed.** Three laptops behind two relays never got two bundles, though the first relay held their segments.

**Cause.** A peer asks for a version's index early, of the neighbour that brought the head. That request ended only once some neighbour had the index. Here it was for a patch
that no holder offered any more. It was the more urgent, so the only parent was asked for nothing else.

**Fix.** An early request ends after 10 s without a packet. The index is requested again once a neighbour says that it has it.

**Test.** `Fetching.StopsWaitingForAnIndexThatItsNeighbourDoesNotGet`.

**Cost.** Where an index takes over 10 s to reach a parent, its pages are no longer passed on as they come.
