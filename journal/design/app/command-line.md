# The command line

These choices were reasoned from how the commands get used. Only the last section was measured.

## Options are data

Every option of `run` must also work in a configuration file. CLI11 can read one, but with a TOML-like parser of its own, and
`fleet.toml` would still need a real one. So each command lists its options as names with a setter, and both the command line
and the file feed the same setters. A value then means the same and fails with the same words in both places, and each heavy
library is compiled in one source file.

## `--exit-when-complete` listens first

The plain rule, to exit when all that is here is complete, is wrong on the second run: the peer would check version 1 and exit
with 0 before hearing of version 2. It now waits 1.5 s after its first neighbour. With no neighbour for 10 s it exits
with 0 and a warning, as its copy is verified and a script must not hang for ever offline.

## `--on-complete`: when is a version done?

| Record it | Fault |
|---|---|
| Before the command starts | A power cut loses the call |
| Only after exit code 0 | `install.sh && reboot` may be ended by its own shutdown, and would then reboot the machine at every start |
| **After it ends, however it ends** | A failure needs a person, so the log names the file to delete |

Details go in the environment, so a hostile path is never parsed as a command.

## A fingerprint in the fleet file

Strangers get no reply, by design. So a fleet file with one wrong digit looks exactly like a firewall. A fingerprint over both
keys makes damage an error at the start, and gives two people on a radio something safe to compare.

The peer that is dialled can tell more. Our first version warned of another fleet whenever a lonely peer dropped datagrams,
but a restarted peer also drops those of its old connections. It now counts only failed handshakes.

## Rates need a unit

`20`, `20M` and `20mb` mean bits to some people and bytes to others, and a wrong guess is eightfold. They are refused, with both
spellings in the message.

## Files as people save them

Of 25 variants of `fleet.toml` and 26 of a configuration file (line ends, byte order marks, spacing and the like), 42 gave the
same result and none was silently misread. The rest were refused: lone CR line ends, a pasted Markdown fence, a no-break
space, and emptied values or files. The TOML library's own messages can quote the text, which may be the secret, so ours give
only the place and the likely cause.

The fuzzer broke an assertion inside toml++ 3.3 within seconds, with a line that starts `[[[`. A release build turns those
assertions into assumptions, so we make them throw. It then reached a branch that the library marks unreachable, which an
accented letter outside quotes does too. That one now returns false.
