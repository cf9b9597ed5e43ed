# Sourced by tools/test-systemd: what an operator does and looks at. Commands for the cluster are typed on db4.

collection="/mnt/backups/prod --key-file /etc/stillframe/backup.key"

# Prints the first block of commands under a heading of the operations guide.
printed() {
  sed -n "/^###* $*\$/,/^\`\`\`\$/p" "$root"/docs/{operations,upgrading}.md | sed '1,/^```sh$/d; $d' | grep . ||
    fail "the guide has no commands under '$*'."
}

upload() {
  cp "$1" "$work/$2/root/stillframe-release.tar.gz"
}

set_up_service() {
  cp "$work"/db4/root/certs/{ca.crt,node.crt,node.key} "$work/$1/root"
  on "$1" "$(printed 3. Set up the service)"
  on "$1" "sed -i 's/--advertise db1/--advertise $1/; s/--zone a/--zone $1/' /etc/stillframe/stillframe.env"
  on "$1" "echo STILLFRAME_HEAP=1g >>/etc/stillframe/stillframe.env"
  on "$1" "sed -i 's/ --memory 8GiB//; s/--listen/--memory 256MiB &/' /etc/stillframe/stillframe.env"
  on "$1" "$(printed 4. Start the nodes) 2>&1"
}

# Whether the node $1 answers the path $2 with the status $3.
answers() {
  [[ $(on db4 curl --insecure -s -m 5 -o /dev/null -w '%{http_code}' "https://$1.example.com:7402$2") == "$3" ]]
}

is_replicated() {
  on db4 stillframe status --addr "$1.example.com:7400" | grep "(0 under-replicated, 0 unavailable)"
}

await_ready() {
  local node
  for node; do
    within 60 answers "$node" /readyz 200
    within 120 is_replicated "$node"
  done
}

hash_in() {
  grep -Eo '"fingerprint":"[^"]+"'
}

has_all_keys() {
  [[ $(on db4 timeout 30 stillframe fingerprint --json | hash_in) == "$(<"$work/fingerprint")" ]]
}

await_all_keys() {
  within 60 has_all_keys
}

unit() {
  on "$1" systemctl show stillframe --property "$2" --value
}

# Whether the latest run of the node $1 has logged a line that matches $2.
logged() {
  on "$1" journalctl "_SYSTEMD_INVOCATION_ID=$(unit "$1" InvocationID)" | grep "$2"
}

# Whether a command fails, and says $1.
refused() {
  ! "${@:2}" &>"$work/last-try" && grep "$1" "$work/last-try"
}
