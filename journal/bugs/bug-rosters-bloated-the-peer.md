# Rosters took the peer past 800 MB, and one sent with GET was passed over

- **Found by:** models testing the clients.
- **How it showed:** 100 clients posted a name of 1 MB, and did not read their answers. `curl -X GET --data-binary` got a GO by head count.
- **Cause:** A name could have any length, and whole answers were queued for 128 visitors. libevent does not read the body of a GET.
- **Fix:** A name has at most 256 bytes. Past 32 MB of answers that nobody has taken, rosters and large answers get 503. A body without POST gets 400.
- **Test:** `test_answers_that_nobody_takes_do_not_pile_up`, and the two tests before it.
- **Cost:** None. A first attempt read the GET's body, which was always empty.
