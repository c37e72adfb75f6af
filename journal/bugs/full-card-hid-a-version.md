# A full card hid a new version from the go

**Found by** a model testing a fleet with a long history. With 120 bundles, a laptop got GO for maps v1 while the publisher of v2 answered that count.

**Cause.** An unread list of heads raised a doubt only if it was the highest, and only the watcher's neighbours were asked for it.

**Fix.** An unread list withholds the go if its peer answers, or has published something that its card has no room for. Lists are fetched hop by hop. See design/fleet/lists-go-with-cards.md.

**Test.** `tests/verdict/unread_test.cpp`, `tests/census/long_past_test.cpp`.

**Cost.** A publisher of many bundles that is off, and whose list nobody has, prevents a go until it is on, revoked or forgotten.
