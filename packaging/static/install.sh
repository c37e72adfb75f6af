#!/bin/sh
# Usage: sudo sh install.sh [FLEET_FILE]
# Installs Kestrel from this folder into /usr/local, with no network, and sets up its service. With a fleet file, given
# or lying beside this script as fleet.toml, the machine joins that fleet.
# Without root, it installs into ~/.local and sets up no service.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
fail() {
  echo "install.sh: $*" >&2
  exit 2
}

archive=kestrel-$(uname -m).tar.gz
[ -f "$here/$archive" ] || fail "this machine needs $archive, which is not in $here"
(cd "$here" && grep " $archive\$" SHA256SUMS | sha256sum -c - >/dev/null 2>&1) ||
  fail "$archive is damaged: copy this folder to the stick again"
fleet=${1:-$here/fleet.toml}
[ $# = 0 ] || [ -f "$fleet" ] || fail "there is no file $fleet"

if [ "$(id -u)" = 0 ]; then
  prefix=/usr/local settings=/etc/kestrel
else
  prefix=$HOME/.local settings=${XDG_CONFIG_HOME:-$HOME/.config}/kestrel
fi
# A revocation changes the fleet file, but not the two keys that make the fleet.
keys_in() {
  tr '[:upper:]' '[:lower:]' <"$1" | sed -nE 's/^[^#=]*(publisher|secret)[^#=]*=[^0-9a-f]*([0-9a-f]{64}).*/\1 \2/p' | sort
}
if [ -f "$fleet" ] && [ -s "$settings/fleet.toml" ] && ! cmp -s "$fleet" "$settings/fleet.toml"; then
  [ "$(keys_in "$fleet")" = "$(keys_in "$settings/fleet.toml")" ] ||
    fail "this machine has another fleet file. To replace it, first move $settings/fleet.toml away"
  echo "This machine keeps its own fleet file, which is of the same fleet. To replace it, first move $settings/fleet.toml away."
fi

# No file gets its name before all of them are whole and on the disk.
umask 022
unpacked=$prefix/.kestrel-unpacked new=.kestrel-new
files=$(tar -tzf "$here/$archive")
clean_up() {
  rm -rf "$unpacked"
  for file in $files; do rm -f "$prefix/$file$new"; done
  rm -f "$settings/fleet.toml$new"
}
stage() {
  mkdir -p "$unpacked" && tar -xzf "$here/$archive" -C "$unpacked" --no-same-owner || return
  # A copy, unlike a move, gets the security label of its folder.
  for file in $files; do
    mkdir -p "$(dirname "$prefix/$file")" && cp -p "$unpacked/$file" "$prefix/$file$new" || return
    rm "$unpacked/$file"
  done
  if [ -f "$fleet" ] && [ ! -s "$settings/fleet.toml" ]; then install -D -m 600 "$fleet" "$settings/fleet.toml$new"; fi
}
clean_up
trap clean_up EXIT
stage || fail "cannot write the new files, so nothing has changed. If the disk is full, make room and run this again"
if [ -e "$settings/fleet.toml$new" ]; then
  # With a state folder that does not exist, this only reads the fleet file.
  "$prefix/bin/kestrel$new" key list --config /dev/null --fleet "$fleet" --state "$unpacked/state" >/dev/null ||
    fail "$fleet cannot be used, so nothing has changed. Copy it from the publisher again"
fi
if [ "$prefix" = /usr/local ] && [ ! -e /usr/local/bin/kestrel ] && [ ! -e /usr/bin/kestrel ]; then
  touch "$prefix/share/kestrel/first-installation"
fi
sync
for file in $files; do mv -f "$prefix/$file$new" "$prefix/$file"; done
if [ -e "$settings/fleet.toml$new" ]; then mv -f "$settings/fleet.toml$new" "$settings/fleet.toml"; fi
echo "Installed $prefix/bin/kestrel"
if [ "$prefix" = /usr/local ]; then "$prefix/share/kestrel/set-up-service"; fi
sync
[ -e "$settings/fleet.toml" ] || echo "To join a fleet, run this again with the path of its fleet.toml."
