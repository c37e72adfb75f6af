# One HTTP client could fill the memory, spin the peer, or shut out the others

Found by models testing the page.

libevent read on without limit while a reply waited, kept-alive watchers held all 128 places, and `accept` was tried without
pause once descriptors ran out. Now a connection buffers at most 32 KiB and ends after one reply. Visitors get at most an eighth
of the descriptors. While every place is taken, those older than 2 s are closed. A failed `accept` waits for the next tick.
Cost: a connection for each request, a wake-up each second, and a slow reader may be cut off while the page is crowded.

Test: `tests/system/test_page_visitors.py`, which fails on 087e4df. The low limit of descriptors was checked by a script alone.
