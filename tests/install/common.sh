# shellcheck shell=bash
# These scripts run as root in a fresh system that scripts/test-fresh makes, with its files under /srv.

install_quietly() { apt-get -qqy install --no-install-recommends "$@" >/dev/null; }

as_newcomer() {
  id newcomer >/dev/null 2>&1 || useradd --create-home --shell /bin/bash newcomer
  runuser -u newcomer -- bash -euo pipefail -c "cd; $1"
}

clone_as_newcomer() {
  install_quietly git sudo
  printf 'newcomer ALL=(ALL) NOPASSWD: ALL\nDefaults env_keep += "http_proxy"\n' >/etc/sudoers.d/newcomer
  as_newcomer true
  chown -R newcomer /srv/kestrel.git
  as_newcomer 'git clone -q file:///srv/kestrel.git kestrel'
}

# check_installation PREFIX: the installed program does the main job for a plain user, and its trimmings are there.
check_installation() {
  [[ $(command -v kestrel) == "$1/bin/kestrel" ]]
  as_newcomer true
  cp -r /usr/share/doc /srv/sample
  chown -R newcomer /srv/sample # only a file's owner can tell that nobody is still writing it
  find /srv/sample \( -lname '/*' -o -lname '*..*' \) -delete # these may lead outside, which publish refuses
  as_newcomer 'kestrel demo /srv/sample --peers 5 --loss 30'
  as_newcomer 'kestrel init keys --peer 127.0.0.1:7401
    kestrel publish /srv/sample --name doc --key keys/publisher.key --fleet keys/fleet.toml --state source
    kestrel run --fleet keys/fleet.toml --state source --out unused --listen 127.0.0.1:7401 >/dev/null &
    trap "kill $!" EXIT
    timeout 120 kestrel run --fleet keys/fleet.toml --state peer --out out --listen 127.0.0.1:7402 --exit-when-complete
    diff -r --no-dereference /srv/sample out/doc/.'

  [[ $(zcat "$1/share/man/man1/kestrel-run.1.gz") == *'\-\-listen'* ]]
  # shellcheck source=packaging/completion.bash
  source "$1/share/bash-completion/completions/kestrel"
  COMP_WORDS=(kestrel pub) COMP_CWORD=1
  _kestrel
  [[ ${COMPREPLY[*]} == publish ]]
  COMP_WORDS=(kestrel run --lis) COMP_CWORD=2
  _kestrel
  [[ ${COMPREPLY[*]} == '--listen --listen-tcp' ]]
  [[ -s $1/share/doc/kestrel/CHANGELOG.md && -s $1/share/doc/kestrel/licences/librust-blake3-dev ]]
}
