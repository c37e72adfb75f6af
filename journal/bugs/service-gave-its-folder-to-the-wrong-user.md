# With a `User=` of one's own, the service gave its folder to `kestrel`

- **Found by** reading.
- **How it showed.** The unit's preparing command gave `/var/lib/kestrel` to `kestrel` at each start, whoever was to run the peer.
- **Cause.** The name was written into that command.
- **Fix.** It takes `$USER`, which systemd sets from `User=` for privileged commands too.
- **Test.** `test_it_gives_the_folder_to_the_user_that_a_drop_in_names`. It runs the command by hand. That systemd sets the variable is from its manual and source, and was not tried.
- **Left.** Before systemd 247, the copy of the fleet file still goes to `kestrel`.
