# A reader that closed its sending half got no body

**Found by** a model testing the fixes to settings and served files. Release 0.4.0 served a small file to such a reader, and cut a large one.

**Cause.** The library takes the end of a visitor's input for its departure, and pieces now come from another thread.

**Fix.** Nothing is read while a reply is sent in pieces. A visitor that has left is noticed at the next write. Stopping once, after the request, did not help: the library reads again at each write.

**Test.** `test_web_requests.py::test_a_reader_that_closes_its_sending_half_gets_the_whole_file`.
