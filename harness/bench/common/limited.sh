# shellcheck shell=bash

# Runs a command under MEMORY_LIMIT, if there is one, in a cgroup named after its first argument. It does not return.
limited() {
  local group
  [[ -n ${MEMORY_LIMIT:-} ]] || exec "${@:2}"
  [[ -d /sys/fs/cgroup/memory ]] || exec systemd-run --quiet --scope --property "MemoryMax=$MEMORY_LIMIT" "${@:2}"
  # With cgroups v1 it goes inside the caller's own group, whose limits so still hold.
  group=/sys/fs/cgroup/memory$(sed -n 's/^[0-9]*:memory://p' /proc/self/cgroup)/stillframe-$1
  rmdir "$group" 2>/dev/null || :
  mkdir -p "$group"
  echo "$MEMORY_LIMIT" >"$group/memory.limit_in_bytes"
  echo $BASHPID >"$group/cgroup.procs"
  exec "${@:2}"
}
