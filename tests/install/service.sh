# shellcheck shell=bash
# Runs in the booted machine: the service fetches a bundle, keeps it over a restart, and serves one that root publishes.
trap 'journalctl --no-pager -u kestrel | tail -n 30' EXIT
cd /root || exit

[[ $(systemctl is-enabled kestrel) == enabled && $(systemctl is-active kestrel) == inactive ]]
kestrel init keys --peer 127.0.0.1:7401
kestrel publish /usr/share/doc --name doc --key keys/publisher.key --fleet keys/fleet.toml --state other
: >other.toml # or, being root's, this peer would take the service's settings
kestrel run --config other.toml --fleet keys/fleet.toml --state other --out out --listen 127.0.0.1:7401 &>other.log &

wait_for() { timeout 300 sh -c "until [ -e $1 ]; do sleep 1; done"; }

install -m 600 keys/fleet.toml /etc/kestrel/
echo 'on-complete = "echo ran >>/var/lib/kestrel/hook"' >>/etc/kestrel/kestrel.toml
systemctl start kestrel
wait_for /var/lib/kestrel/hook
runuser -u nobody -- diff -r /usr/share/doc /var/lib/kestrel/bundles/doc
[[ $(stat -c %U "/proc/$(systemctl show --value -p MainPID kestrel)") == kestrel ]]

kestrel publish /usr/share/common-licenses --name licenses --key keys/publisher.key
wait_for out/licenses
diff -r /usr/share/common-licenses out/licenses

chmod 750 /var/lib/kestrel
systemctl restart kestrel
[[ $(stat -c %a /var/lib/kestrel) == 750 ]]
kestrel verify
kestrel status
[[ $(systemctl show --value -p NRestarts kestrel) == 0 && -z $(find /var/lib/kestrel ! -user kestrel) ]]
[[ $(</proc/sys/net/core/rmem_max) == 16777216 ]]
SYSTEMD_COLORS=0 systemd-analyze --no-pager security kestrel | tail -n 1
echo "the service works"
