#!/usr/bin/env bash
# The steps that each machine of a large run takes. Servers keep running after the step returns. bench/README.md shows
# whole runs. The servers listen on all interfaces without TLS, so use a private network.
#
#   machine nodes DIR LOGS HOST ZONE JOIN [COUNT [OPTION...]]
#       Starts those of COUNT nodes (default 1) that are not running. They take 10 ports each from BASE_PORT (7400).
#       JOIN is the same HOST:PORT list on every machine. OPTIONs go to 'stillframe node start'.
#       BIND names one address to listen on. MEMORY_LIMIT, such as 2G, limits all of a node's memory, with the page
#       cache that it fills. That needs root.
#   machine kill DIR
#       Kills those nodes, as a crash would.
#   machine s3 DIR LOGS HOST FIRST_HOST
#       Starts one machine's share of a SeaweedFS store, with the bucket 'backups' on S3_PORT (8333) of every such
#       machine. It also takes the next 7 ports. Its keys are AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. WEED names
#       the program.
#   machine bucket NAME HOST FIRST_HOST
#       Gives a bucket room on this S3 machine. Without this step on each, SeaweedFS puts it all on one of them.
#   machine load LOGS PART [OPTION...]
#       Loads a part, such as 3/20. OPTIONs go to 'stillframe workload load'.
#   machine traffic LOGS NAME [OPTION...]
#       Runs traffic until its --duration is over or LOGS/NAME.stop exists, and leaves LOGS/NAME.json.
#   machine share FILE S3_HOST
#   machine fetch DIR S3_HOST NAME...
#       Carry files, such as records, from one machine to another through the bucket 'backups'.
#   machine watch LOGS [METRICS_URL]
#       Notes the machine's and its processes' CPU, memory, network and disk in LOGS/usage.jsonl, every two seconds,
#       with the progress and the slow writes of the node at that URL.
set -euo pipefail

here=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
root=$here/../../..
stillframe=${STILLFRAME:-$root/bin/stillframe}
source "$here/../common/limited.sh"
readonly VOLUMES_PER_BUCKET=12 # Of 1 GiB, on each S3 machine.

is_running() {
  [[ -s $1 ]] && grep -qsF -- "${1%.pid}" "/proc/$(<"$1")/cmdline"
}

nodes() {
  local dir=$1 logs=$2 host=$3 zone=$4 join=$5 count=${6:-1} i port
  mkdir -p "$dir" "$logs"
  for ((i = 0; i < count; i++)); do
    port=$((${BASE_PORT:-7400} + 10 * i))
    is_running "$dir/$port.pid" && continue
    limited "$port" "$stillframe" node start --dir "$dir/$port" --listen "${BIND:-0.0.0.0}:$port" --advertise "$host" --zone "$zone" \
      --join "$join" --insecure "${@:7}" >>"$logs/node-$port.log" 2>&1 </dev/null &
    echo $! >"$dir/$port.pid"
  done
}

kill_nodes() {
  local file
  for file in "$1"/*.pid; do
    is_running "$file" || continue
    kill -KILL "$(<"$file")"
    timeout 10 tail --pid="$(<"$file")" --sleep-interval=0.1 -f /dev/null || :
  done
}

s3() {
  local dir=$1 logs=$2 host=$3 first=$4 port=${S3_PORT:-8333}
  local master=$first:$((port + 2)).$((port + 3)) filer=$first:$((port + 4)).$((port + 5))
  # Takes the part's name, and which of the ports is its first.
  weed() {
    "${WEED:-$root/.tools/seaweedfs/bin/weed}" -logtostderr "$1" -ip.bind="${BIND:-0.0.0.0}" -port=$((port + $2)) \
      -port.grpc=$((port + $2 + 1)) "${@:3}" >>"$logs/weed-$1.log" 2>&1 </dev/null &
    echo $! >"$dir/$1.pid"
  }
  mkdir -p "$dir" "$logs"
  cd "$dir"
  if [[ $host == "$first" ]]; then
    weed master 2 -ip="$host" -mdir=. -peers=none -telemetry=false -volumeSizeLimitMB=1024
    weed filer 4 -ip="$host" -master="$master"
  fi
  # Each machine is a data centre of its own, so that what its gateway receives goes to its own disk.
  weed volume 6 -ip="$host" -master="$master" -dir=. -max=100 -dataCenter="$host"
  printf '{"identities": [{"name": "bench", "actions": ["Admin"], "credentials": [%s]}]}' \
    "{\"accessKey\": \"$AWS_ACCESS_KEY_ID\", \"secretKey\": \"$AWS_SECRET_ACCESS_KEY\"}" >s3.json
  weed s3 0 -config=s3.json -port.iceberg=0 -filer="$filer" -dataCenter="$host"
  put_marker backups "$host"
}

# Makes the bucket if need be, and waits until the store takes a file.
put_marker() {
  ask_s3 "$2" "$1/ready-$2" -o /dev/null -X PUT -d yes
}

# Takes a host, a path, and options for curl.
ask_s3() {
  curl -fs --retry 60 --retry-delay 1 --retry-all-errors --aws-sigv4 aws:amz:us-east-1:s3 \
    --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
    "${@:3}" "http://$1:${S3_PORT:-8333}/$2"
}

share() {
  ask_s3 "$2" "backups/shared/$(basename "$1")" -o /dev/null -T "$1"
}

fetch() {
  local name
  mkdir -p "$1"
  for name in "${@:3}"; do
    ask_s3 "$2" "backups/shared/$name" -o "$1/$name"
  done
}

bucket() {
  local name=$1 host=$2 master=$3:$((${S3_PORT:-8333} + 2))
  curl -fsS -o /dev/null --retry 10 --retry-all-errors \
    "http://$master/vol/grow?collection=$name&dataCenter=$host&count=$VOLUMES_PER_BUCKET"
  put_marker "$name" "$host"
}

load() {
  mkdir -p "$1"
  "$stillframe" workload load --json --part "$2" "${@:3}" | tee "$1/load.json"
}

traffic() {
  mkdir -p "$1"
  "$stillframe" workload run --json --until-file "$1/$2.stop" "${@:3}" >"$1/$2.json" 2>"$1/$2.log"
}

watch() {
  mkdir -p "$1"
  "$root/bench/scale" usage record "${@:2}" >>"$1/usage.jsonl" 2>"$1/usage.log" </dev/null &
  echo $! >"$1/usage.pid"
}

usage() {
  sed -n '2,/^set /s/^# \?//p' "${BASH_SOURCE[0]}"
}

case ${1:-} in
  nodes | s3 | bucket | load | traffic | share | fetch | watch) "$@" ;;
  kill) kill_nodes "${@:2}" ;;
  -h | --help) usage ;;
  *)
    usage >&2
    exit 2
    ;;
esac
