# The log's reader could hold up or kill a command

- **Found by** a model testing the clients.
- **How it showed.** With the log in a full pipe, a command that printed one line never ended, so the next version and a stop both waited. If the reader had gone, the command died of SIGPIPE.
- **Cause.** It was given the peer's own standard error.
- **Fix.** If that is a pipe or a socket, a relay process takes the command's output, and drops it beyond a backlog of 4 MiB. A thread of the peer would not do: the command, and any program that it starts, may outlive the peer, and would then die of SIGPIPE.
- **Test.** `tests/system/test_hook_output.py`.
- **Cost.** One more process, for as long as anything holds the command's output. The end of a command that leaves a program behind is seen up to 50 ms later.
