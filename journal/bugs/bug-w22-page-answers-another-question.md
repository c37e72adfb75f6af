# W22, and the metrics of W23: the page misled

**Found by** a model using the page in a browser, and one testing the clients.

**How it showed.** One site's expected number gave the fleet a go. Lists of unfinished machines were empty before the
count, on a page that had gone, and for laptops that wait. A dead relay looked sound. The metrics called a withdrawn
bundle verified.

**Cause.** The page kept one number for all sites. The lists had only the members that had been counted so far, and
relays were dropped before their state was looked at.

**Fix.** Each site has its own number, and a go leaves the screen when the question changes. There is no CSV until the
count is whole. Machines that wait have rows. A relay is excused only by its card, is named if paused or silent, and
must answer a live roster. A withdrawn bundle's state is `removed`.

**Test.** `tests/system/test_page_lists.py`, in Chromium, and the relays in `tests/system/test_evidence.py`. All were
seen to fail on b96d476.

**Cost.** The first request for `/fleet.csv` gets status 503, so a script must ask again.

**What failed.** Blanking every verdict at a change made a no-go flicker, as `test_go.py` showed. One test had relied on
the number being carried to a site, and now opens the page at that site.
