# Packaging, and testing it

**The problem.** A laptop must get Kestrel from a stick, whatever Linux it runs, and a newcomer's first two commands must
work on a machine that has nothing. A developer's machine hides both kinds of failure.

**Static programs.** They link Debian's own static libraries, unpacked into a sysroot by an apt with a state folder of its
own. The other ways were not built: multiarch packages change the build machine, and musl means building OpenSSL, zstd
and libevent ourselves. The price is glibc's limit on static name lookup (files and DNS). Debian has no `libfmt.a`, so
that build takes fmt from its headers. It has no static cpp-httplib either; the first version fetched that library's
source package, and this went when the fleet page chose libevent.

**Manual and completion** are read from `--help`: the pages at install time, the completion at each Tab. A second list of
options would have drifted. A short awk script does it, so that `cmake --install` needs no further package.

**The fleet's secret** reaches the service as a systemd credential. With a group-readable file, an operator who copies
`fleet.toml` with its own mode 600 would get a service that cannot read it.

**The unit is tested in an emulated machine**, because a chroot runs no systemd and `systemd-analyze verify` would not
show a sandbox that breaks the program. The first run there showed what no other test had: an unprivileged peer is held
to Linux's default 208 KiB of socket buffer. The package now raises that limit.

**A wrong guess in clang-tidy.** The first list of checks lacked the leading `-*`, so the static analyzer, which is on by
default, ran too. Its complaints about padding gave it away.
