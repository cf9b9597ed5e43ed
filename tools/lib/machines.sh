# Sourced by tools/test-systemd. Machines are containers that boot systemd, named db1 to db4, on a network of their own.
# The caller has its own mount, network and process namespaces, and has set $work, $image and $JAVA_HOME.

machines=(db1 db2 db3 db4)
declare -A supervisors

make_image() {
  debootstrap --variant=minbase --include=systemd,systemd-sysv,dbus,libpam-systemd,curl,sudo bookworm "$image"
}

# Hides the host's /run, so that systemd-nspawn neither finds the host's services nor leaves anything behind.
prepare_machines() {
  mount -t tmpfs tmpfs /run
  mount -t cgroup2 cgroup2 /sys/fs/cgroup
  ip link add switch up type bridge
  mkdir "$work/shared"
  local machine
  for machine in "${machines[@]}"; do
    copy_image "$machine"
    plug_in "$machine"
  done
}

copy_image() {
  cp -a "$image" "$work/$1"
  echo "$1" >"$work/$1/etc/hostname"
  local other
  for other in "${machines[@]}"; do
    echo "$(address_of "$other") $other.example.com $other"
  done >>"$work/$1/etc/hosts"
}

plug_in() {
  ip netns add "$1"
  ip link add "$1" master switch up type veth peer name eth0 netns "$1"
  ip -n "$1" address add "$(address_of "$1")/24" dev eth0
  ip -n "$1" link set eth0 up
  ip -n "$1" link set lo up
}

address_of() {
  echo "192.0.2.${1#db}"
}

# The machine's control group, under the caller's.
group_of() {
  echo "/sys/fs/cgroup$(sed -n 's/^0:://p' /proc/self/cgroup)/${work##*/}-$1"
}

boot() {
  local group
  group=$(group_of "$1")
  mkdir "$group"
  (
    echo "$BASHPID" >"$group/cgroup.procs"
    exec systemd-nspawn --boot --quiet --register=no --keep-unit --console=read-only --resolv-conf=off \
      --link-journal=no --directory="$work/$1" --network-namespace-path="/run/netns/$1" \
      --bind-ro="$JAVA_HOME:/usr/lib/jvm/jdk-25" --bind="$work/shared:/mnt/backups"
  ) &>>"$work/$1.console" </dev/null &
  supervisors[$1]=$!
  within 60 on "$1" systemctl is-active multi-user.target
}

init_of() {
  pgrep --parent "${supervisors[$1]}"
}

# Runs a shell command as root on the machine $1.
on() {
  local init
  init=$(init_of "$1") || return 1
  nsenter --target "$init" --mount --uts --ipc --net --pid --wdns=/root \
    env -i HOME=/root PATH=/usr/local/bin:/usr/sbin:/usr/bin bash -leo pipefail -c "${*:2}"
}

shut_down() {
  kill -TERM "${supervisors[$1]}"
  await_end "$1"
}

cut_power() {
  kill -KILL "$(init_of "$1")"
  await_end "$1"
}

cut_all_power() {
  local machine
  for machine in "${!supervisors[@]}"; do
    cut_power "$machine"
  done
}

await_end() {
  wait "${supervisors[$1]}" || true
  unset "supervisors[$1]"
  find "$(group_of "$1")" -depth -type d -delete
}

# Repeats a command until it succeeds, for at most $1 seconds.
within() {
  local deadline=$((SECONDS + $1))
  until "${@:2}" &>"$work/last-try"; do
    ((SECONDS < deadline)) || fail "not within $1 s: ${*:2}"$'\n'"$(<"$work/last-try")"
    sleep 0.5
  done
}
