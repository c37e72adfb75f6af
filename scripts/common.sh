# shellcheck shell=bash
# What the scripts share. Source it.

set -euo pipefail
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
jobs=${JOBS:-$(nproc)}

say() { printf '\n== %s\n' "$*" >&2; }

die() {
  printf '%s: %s\n' "${0##*/}" "$*" >&2
  exit 2
}

as_root() {
  if ((EUID == 0)); then
    "$@"
  else
    command -v sudo >/dev/null || die "this step needs root, and there is no sudo. As root, run: $*"
    sudo "$@"
  fi
}

# packages_for PURPOSE...: their packages in packages.txt, one a line.
packages_for() {
  local purpose packages
  while read -r purpose packages; do
    if [[ " $* " == *" $purpose "* ]]; then tr ' ' '\n' <<<"$packages"; fi
  done <"$root/scripts/packages.txt"
}

# install_packages PURPOSE...: installs those of their packages that are missing.
install_packages() {
  local package missing=()
  if ! command -v apt-get >/dev/null; then
    say "Not a Debian system: assuming the equivalents of these packages: $(packages_for "$@" | xargs)"
    return
  fi
  for package in $(packages_for "$@"); do
    [[ $(dpkg-query -Wf '${db:Status-Status}' "$package" 2>/dev/null) == installed* ]] || missing+=("$package")
  done
  ((${#missing[@]})) || return 0
  say "Installing ${missing[*]}"
  as_root apt-get -q update || say "Some package lists could not be updated: trying with those at hand"
  as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get -qy -o DPkg::Lock::Timeout=300 install --no-install-recommends "${missing[@]}"
}

# configure_preset PRESET: makes build-PRESET, as CMakePresets.json describes it.
configure_preset() { cmake -S "$root" --preset "$1" --log-level=WARNING >/dev/null; }

# build_preset PRESET [TARGET]...
build_preset() {
  configure_preset "$1"
  ninja -C "$root/build-$1" -j "$jobs" --quiet "${@:2}"
}

# This machine's sources of Debian's own packages, as lines of a sources.list. Needs an `apt-get update` first.
debian_sources() {
  # shellcheck disable=SC2016 # apt expands these
  apt-get indextargets --format 'deb $(REPO_URI) $(RELEASE) main' 'Created-By: Packages' 'Origin: Debian' | sort -u
}
