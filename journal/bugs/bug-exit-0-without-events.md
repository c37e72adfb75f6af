# `--exit-when-complete` gave 0 though its events were not written

- **Found by** a model testing the clients.
- **How it showed.** A reader stalled for over a minute, and got few of the events.
- **Cause.** The result of the last wait for the reader was only logged.
- **Fix.** The exit code is 1.
- **Test.** Only the finder's script, since it takes over a minute.
- **Cost.** None measured.
