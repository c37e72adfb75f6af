# With a `User=` of one's own, the service gave its folder to `kestrel`

- **Found by** reading.
- **How it showed.** The unit's preparing command gave `/var/lib/kestrel` to `kestrel` at each start, whoever was to run the peer. Under systemd 252, the peer then could not write its state, and never started.
- **Cause.** The name was written into that command, and into the one that copies the fleet file before systemd 247.
- **Fix.** They take `$USER`, which systemd sets from `User=` for privileged commands too.
- **Test.** `test_it_gives_the_folder_to_the_user_that_a_drop_in_names`. Both were also tried under systemd 252, in namespaces. No earlier systemd was tried.
