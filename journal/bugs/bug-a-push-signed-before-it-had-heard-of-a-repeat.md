# A push signed before it had heard of an unchanged publication

**Found by** a model that checked recorded histories of two publishers and a build server.

**How it showed.** The office published unchanged files, as a nightly job does. A later push gave 0, and then the office said that the fleet had ignored its
publication. There was no go, and the advice to publish again would have undone the push. With 40 bundles and 30% loss it took one to six pushes.

**Cause.** A push signs once a first contact has the same heads. Repeats come in messages of their own, one at a time, and nothing waited for them.

**Fix.** The question names the bundle, and the testimony brings that bundle's repeats. Waiting for all repeats was not built, since hundreds of bundles
would outlast a push's patience on a lossy link.

**Test.** `test_push.py::test_it_follows_an_unchanged_publication_however_many_there_have_been`.

**Cost.** One more byte in each question and testimony, and up to 400 during a push. With a name of 64 bytes, that holds only four of eight possible repeats.
