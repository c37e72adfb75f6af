# The peer aborted when it could not start a thread

- **Found by:** a model trying other programs' public bug reports.
- **Showed:** SIGABRT at the user's limit of processes, when a hook was due or a disk was slow.
- **Cause:** `std::thread` throws, and nothing caught it.
- **Fix:** Workers start with their owners. The store and the resolver try again later. A sync, and `parallel_for`, do
  the work themselves.
- **Test:** `test_surroundings.py::test_a_peer_outlasts_a_time_without_new_threads`, which covers the hook. The slow
  disk was checked only with the finder's script.
- **Cost:** A few idle threads.
