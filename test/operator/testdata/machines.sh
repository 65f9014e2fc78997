# Stand-ins for the machines of docs/operations.md, and for ssh, scp and systemctl. A machine has its own host name, settings and
# directories. They all share one network, in which each has an address.

mount --bind . /mnt # which no machine's own directories hide
cd /mnt
export WORK=/mnt
unset http_proxy https_proxy HTTP_PROXY HTTPS_PROXY
# This brings the loopback up, and gives it 10.0.0.0/8, with no need of the package that has "ip".
python3 - <<'END'
import fcntl, socket, struct
SIOCSIFFLAGS, SIOCSIFADDR, IFF_UP = 0x8914, 0x8916, 1
fcntl.ioctl(socket.socket(), SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
fcntl.ioctl(socket.socket(), SIOCSIFADDR, struct.pack("16sH2x4s16x", b"lo:1", socket.AF_INET, socket.inet_aton("10.9.0.254")))
END
echo 127.0.0.1 localhost >hosts
mount --bind hosts /etc/hosts

new_machine() {
  local host=$1 address=10.9.0.$(wc -l <hosts)
  echo "$address $host" >>hosts
  mkdir -p "$host"/{etc/{systemd/system,logrotate.d},bin,lib/swarmbox}
  cp /etc/{passwd,group} "$host/etc"
  echo "$address localhost" >"$host/etc/hosts"
  unshare --mount --uts bash -ec "
    echo $host >/proc/sys/kernel/hostname
    mount --bind $host/bin /usr/local/bin; mount --bind $host/lib /var/lib; mount --bind $host/etc /etc
    echo \$\$ >$host/pid; exec sleep infinity" &
  disown
  eventually test -s "$host/pid"
  for other in */etc/hosts; do # each machine knows all the others
    { head -n 1 "$other"; tail -n +2 hosts; } >hosts.new
    cat hosts.new >"$other"
  done
}

eventually() {
  local deadline=$((SECONDS + 120))
  until "$@"; do
    [ $SECONDS -lt $deadline ] || { echo "it never happened: $*"; false; }
    sleep 0.1
  done
}

ssh() {
  local host=${1#root@}
  shift
  nsenter --target "$(cat "$WORK/$host/pid")" --mount --uts env PATH="/usr/local/bin:$PATH" bash -ec "$*"
}

scp() {
  local to=${*: -1}
  local host=${to%%:*}
  ssh "$host" "cd $PWD && cp ${*:1:$#-1} ${to#*:}"
}

systemctl() {
  local verb=$1 signal=TERM unit
  shift
  if [ "$verb" = kill ]; then
    signal=$2
    shift 4
  fi
  for unit in "$@"; do
    [ "$unit" != --now ] || continue
    [ "$verb" != reload ] || { start_unit "${unit#swarmbox@}" reload; return; }
    [ "$verb" = enable ] || [ "$verb" = start ] || stop_unit "${unit#swarmbox@}" $signal
    [ "$verb" = stop ] || [ "$verb" = kill ] || start_unit "${unit#swarmbox@}"
  done
}

# start_unit does what the installed unit says. It adds only that sandboxes are simulated, and that a machine listens on its own address.
start_unit() (
  local unit=$(sed "s/%i/$1/" /etc/systemd/system/swarmbox@.service) file line
  for file in $(sed -n 's/^EnvironmentFile=//p' <<<"$unit"); do
    while read -r line; do export "$line"; done < <(grep '^[A-Z]' "$file")
  done
  export SWARMBOX_RUNTIME=simulated SWARMBOX_LISTEN_HOST=$(cut -d ' ' -f 1 /etc/hosts | head -n 1)
  [ "${2:-}" != reload ] || exec $(sed -n 's/^ExecReload=//p' <<<"$unit")
  exec 9>"/var/lib/$1.lock"
  flock 9
  $(sed -n 's/^ExecStart=//p' <<<"$unit") </dev/null >>"/var/lib/$1.log" 2>&1 &
  echo $! >"/var/lib/$1.pid"
)

stop_unit() {
  kill "-$2" "$(cat "/var/lib/$1.pid")" 2>/dev/null || true # it may have drained
  flock "/var/lib/$1.lock" true
}

make() { :; } # the test has built the binary
export -f ssh scp systemctl start_unit stop_unit make
