# Follows docs/operations.md from top to bottom. procedures_test.go has put that page's blocks of commands in block-1, block-2 and so on.
set -eE
root=$1 binary=$2
trap 'echo "line $LINENO failed: $BASH_COMMAND"; tail -n 5 */lib/*.log */lib/swarmbox/*/logs/*' ERR
mkdir bin
cp "$binary" bin/swarmbox
cp -r "$root/deploy" "$root/docs/operations.md" .
. "$root/test/operator/testdata/machines.sh"
export SWARMBOX_RETRY_FOR=2m # the tests share a busy machine
export GORACE="${GORACE:-} atexit_sleep_ms=0"
control="c1 c2 c3 c4 c5"
for host in $control c6 c7 c8 c9 m1 m2 m3 m4; do new_machine $host; done

# block prints a block, with an operator's own values put in by a script of sed's.
block() {
  echo "runs block $1" >&2
  sed "${2:-}" "block-$1"
}

# quoted prints a command that the page's text must have.
quoted() {
  grep -qF -- "\`$1\`" operations.md || { echo "the page no longer says: $1" >&2; echo false; }
  echo "$1"
}

on() {
  local host pid pids=
  for host in $1; do
    ssh "$host" "$2" &
    pids+=" $!"
  done
  for pid in $pids; do wait "$pid"; done
}

run() { bin/swarmbox run --run kept "$@"; }
has_result() { [ "$(bin/swarmbox results "$kept" 2>/dev/null)" = kept ]; }
all_is_kept() {
  eventually has_result
  [ "$(run --detach --key kept -- echo kept)" = "$kept" ]
  [ "$(run -- echo new)" = new ]
}
has_worker() { bin/swarmbox nodes | grep -q "$1"; }
step() { echo "== $SECONDS s: $1"; }

step Deploy
eval "$(block 1)"
eval "$(block 2)"
on "$control" "$(block 3 "s|s3://.*|$WORK/store|")"
on "$control" "$(block 4)"
on "m1 m2" "$(block 5)"
eval "$(block 6)"
eval "$(block 7)"
kept=$(run --detach --key kept -- echo kept)
all_is_kept

step Grow
eval "$(block 1 s/m1,m2/m3/)"
eval "$(block 2 's/in c1 c2 c3 c4 c5 m1 m2/in m3/; s/in c1 c2 c3 c4 c5/in/; s/in m1 m2/in m3/')"
on m3 "$(block 5)"
eventually has_worker m3-1
on m3 "echo SWARMBOX_COUNT=3 >>/etc/swarmbox/worker.env; systemctl restart swarmbox@worker"
eventually has_worker m3-2

step "Upgrade, and change a retention"
on "$control" "echo SWARMBOX_RESULT_RETENTION=48h >>/etc/swarmbox/ledger.env"
on c3 "echo $(quoted SWARMBOX_REPLACE_RESULT_RETENTION)=24h >>/etc/swarmbox/ledger.env"
eval "$(block 8)"
eval "$(block 7 '2,$d')"
for role in "ledger ports='6500 6501'" "collector ports='8500 8501'" "scheduler ports='7500 7501'"; do
  for host in $control; do on $host "$(quoted "role=$role"); $(block 9)"; done
done
for host in m1 m2; do on $host "$(block 10)"; done
on m3 "$(quoted 'systemctl reload swarmbox@worker')"
eventually has_worker m3-1002
eventually ssh m3 test ! -e /var/lib/swarmbox/worker/m3-2
all_is_kept

step "Stop a worker"
log=m1/lib/swarmbox/worker/logs/m1-0.log
old_lines=$(wc -l <$log) # it has drained once, for the upgrade
has_drained() { tail -n +$((old_lines + 1)) $log | grep -q drained; }
eval "bin/$(quoted 'swarmbox drain m1-0')"
eventually has_drained
on m3 "$(quoted 'systemctl kill --signal INT --kill-who main swarmbox@worker')"
on "m1 m2" "$(quoted 'systemctl stop swarmbox@worker')"

step "Change the ledgers' addresses, and move the store"
on "$control" "systemctl stop swarmbox@collector swarmbox@scheduler swarmbox@ledger"
sed -i 's/:600/:610/g' ./*/etc/swarmbox/cluster.env
cp -a store moved-store
rm -r store
sed -i 's|/store$|/moved-store|' c?/etc/swarmbox/collector.env
on c1 "echo SWARMBOX_RESULT_RETENTION=1h >>/etc/swarmbox/ledger.env" # so that it says what the cell's is
on "$control" "$(block 4)"
on "m1 m2 m3" "$(block 5)"
all_is_kept
has_new_map() { eval "$(block 6 's|deploy/systemd|c1/etc/swarmbox|')" | grep "founded already: map version 2"; }
eventually has_new_map
eventually grep -q "are ignored.* result_retention=48h" c1/lib/swarmbox/ledger/logs/ledger-0-0.log
on c3 "sed -i /REPLACE/d /etc/swarmbox/ledger.env"

step "Add a cell, and drain one"
sed -i 's/:600/:610/g' deploy/systemd/cluster.env
eval "$(block 1 s/m1,m2/m4/)"
eval "$(block 2 's/c1 c2 c3 c4 c5/c6 c7 c8/; s/m1 m2/m4/')"
on "c6 c7 c8" "$(block 3 "s|s3://.*|$WORK/moved-store|")"
on "c6 c7 c8 m4" "$(block 11)"
on "c6 c7 c8" "$(block 4 's/ swarmbox@scheduler//')"
on m4 "$(block 5)"
eval "$(block 12)"
all_is_kept
eval "$(block 13)"
cell_says() { bin/swarmbox status | grep -E "^1 +$1"; }
eventually cell_says drained
all_is_kept
eval "$(block 13 "s/swarmbox cell drain/$(quoted 'swarmbox cell resume')/")" &
resume=$!
eventually cell_says "no workers"
on "m1 m2" "$(block 10)"
wait $resume

step "Move a replica"
eval "$(block 2 's/c1 c2 c3 c4 c5/c9/; s/ m1 m2//')"
on c9 "$(block 11)"
on c9 "$(block 14)"
eval "$(block 15)"
on c8 "systemctl stop swarmbox@ledger"
all_is_kept

step "Rebuild the cells, and accept the loss"
on "$control" "systemctl stop swarmbox@ledger" # all of them first, or an emptied replica copies the log of one that still runs
on "$control" "mkdir /var/lib/away; mv /var/lib/swarmbox/ledger/ledger-* /var/lib/away; systemctl start swarmbox@ledger"
for cell in 0 1; do
  dir=$(quoted /var/lib/swarmbox/ledger/ledger-CELL-REPLICA | sed "s/CELL/$cell/; s/REPLICA/0/")
  eventually ssh c1 test -e "$dir/loss-found"
  on c1 "cd $dir; $(quoted 'mv loss-found accept-loss')"
done
eventually has_result

step "Mend a ledger's directory that is from before the rebuild"
dir=/var/lib/swarmbox/ledger/ledger-0-2
on c3 "systemctl stop swarmbox@ledger; rm -r $dir; mv /var/lib/away/ledger-0-2 $dir; systemctl start swarmbox@ledger"
eventually grep -q "$(quoted 'wrong ledger directory')" c3/lib/swarmbox/ledger/logs/ledger-0-2.log
on c3 "mv $dir /var/lib/away; systemctl restart swarmbox@ledger"
eval "$(block 7 '2,$d')"
eventually has_result
if grep -e "DATA RACE" -e "^panic: " ./*/lib/swarmbox/*/logs/*; then false; fi
step Done
