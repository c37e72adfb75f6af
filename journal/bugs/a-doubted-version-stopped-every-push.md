# A doubted version stopped every push

- **Found by** a model testing the operator's tools, in random histories with a thief.
- **How it showed.** After `key replace --drop`, each push gave 1 and blamed the first contact. Either the build server's own trial had been dropped, or a laptop had come back with the kept version from before the thief's.
- **Cause.** A machine that holds a dropped version refuses the kept ones below it, and other machines take them. So the push and its first contact never had the same digest.
- **Fix.** A push's own peer, and whoever answers it, leave out every head below the highest that a replacement names. All machines agree on those.
- **Test.** `tests/system/test_push.py`, `test_after_a_drop_it_works…` and `test_it_works_from_a_server_whose_trial…`.
- **Cost.** Such a push does not wait to hear of those heads. Their numbers and floor are in the replacement, but its check for a shrunken bundle can miss them.
- **What remains.** By reading, a push beside a running peer still compares all trusted heads, as do first contacts among themselves. Publishing the dropped bundle without `--push` ends that.
