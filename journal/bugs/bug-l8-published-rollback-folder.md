# A published folder was deleted, if a rollback had made it

**Found by** a model testing the clients.

**How it showed.** The operator published the folder that `status` named after a rollback. The next version of the first bundle removed it.

**Cause.** `publish` refused a path that holds the state folder, but not one that lies in it.

**Fix.** It refuses both. That also covers the peer's identity.

**Test.** `test_the_files_that_a_rollback_made_are_not_published_from_the_state_folder`.

**Cost.** Whoever kept a source folder inside the state folder must move it.
