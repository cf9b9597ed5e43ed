"""Each benchmark at a tiny size.

A case is a shell script that runs in an empty folder. $PORT is the first of its ports, $CORES are its cores, and
$BENCH is bench/.
"""

import dataclasses
import os
import shutil
from collections.abc import Callable
from pathlib import Path

from harness.bench.common.stores import Valkey

SMALL = "--heap 512m --memory 128MiB"
LOCAL = f"{SMALL} --base-port $PORT"
SHARING = "--cores $CORES/$CORES/$CORES --client-cores $CORES"
PLACED = f"{LOCAL} {SHARING}"
LIGHT = "--keys 10000 --ranges 6 --rate 500"


def compiler() -> bool:
    return bool(shutil.which("cc"))


def hosts() -> bool:
    return os.geteuid() == 0 and Path("/dev/net/tun").exists() and all(map(shutil.which, ("cc", "ip", "nft")))


def valkey() -> bool:
    return (Valkey.PREFIX / "bin/valkey-server").exists()


@dataclasses.dataclass(frozen=True)
class Case:
    script: str
    # What it must print, each with a number after it.
    figures: list[str]
    # It is skipped without this.
    needs: Callable[[], bool] | None = None


# The longest come first.
CASES = {
    "drill-local": Case(
        f"$BENCH/drill local {LOCAL} --nodes 1 --keys 10000 --rate 100 --seconds 5",
        ["standby_lost_seconds", "third_served_after_seconds", "rejoined_after_seconds", "write_p99_after_worst_ms"]),
    "real-size": Case(
        f"$BENCH/backup-under-load --real-size {LOCAL} {LIGHT} --memory-limit '' --export-rate 16KiB --seconds 2"
        " --warm-up 15 --key-choices uniform --states loaded,restored --save-after loaded",
        ["loaded, payments, uniform:", "restored, payments, uniform:"], compiler),
    "drill-repair": Case(
        f"$BENCH/drill repair {LOCAL} --nodes 5 --keys 10000 --rate 50 --seconds 2",
        ["every_key_served_after_seconds", "lost_writes"]),
    "drill-switchover": Case(
        f"$BENCH/drill switchover {LOCAL} --nodes 1 --keys 10000 --ranges 6 --rate 100 --seconds 10 --switches 2"
        " --between 1 --connections 1", ["pause_seconds", "longest_stall_ms"]),
    "drill-online": Case(
        f"$BENCH/drill online {LOCAL} --nodes 1 --keys 10000 --incrementals 2 --repeats 1",
        ["first_read_seconds", "first_write_seconds", "bucket_requests"]),
    "restores": Case(
        f"$BENCH/backups restores {PLACED} --keys 10000 --incrementals 2 --repeats 1 --steps bucket,lookup,disk",
        ["cpu_seconds_per_gb", "mean_delay_ms", "history_seconds", "disk_mb_per_second"]),
    "costs": Case(
        f"$BENCH/backups costs {LOCAL} --keys 10000 --memory-limit '' --repeats 1 --steps backup",
        ["cpu_seconds_per_gb", "disk_gb_written_per_gb"]),
    "merged-fulls": Case(
        f"$BENCH/backups merged-fulls {LOCAL} --nodes 1 --keys 10000 --rate 500 --incrementals 1 --repeats 1"
        " --warm-up 1 --seconds 1 --turns worker --json", ["CPU-seconds a GB", "cores a node"]),
    "continuous": Case(
        f"$BENCH/backups continuous {LOCAL} {LIGHT} --warm-up 10 --seconds 10 --modes continuous",
        ["worst_lag_seconds", "probe_p99_ms"]),
    "backup-under-load": Case(
        f"$BENCH/backup-under-load {LOCAL} {LIGHT} --seconds 1 --peak-seconds 1",
        ["peak operations/s", "restore MB/s", "The restore is exact:"]),
    "compare": Case(
        f"$BENCH/compare {PLACED} --systems stillframe --keys 10000 --ranges 6 --warm-up 1 --seconds 1"
        " --rows peak,latency,backup,restore", ["Peak operations/s", "with backups", "Restore, MB/s"]),
    "compare-valkey": Case(
        f"$BENCH/compare {PLACED} --systems valkey --keys 10000 --warm-up 1 --seconds 1 --rows peak,backup,restore",
        ["Peak operations/s", "Restore, MB/s"], valkey),
    "many-machines": Case(
        """addr=127.0.0.1:$PORT scale=$BENCH/scale start=$(date +%s)
        BIND=127.0.0.1 BASE_PORT=$PORT $scale machine nodes data logs 127.0.0.1 a $addr 1 --memory 128MiB
        timeout 300 sh -c 'until grep -qs listening logs/node-*; do sleep 1; done'
        $scale control --addr $addr form survey --nodes 1 --keys 10000 --ranges 6 >steps
        $scale machine watch logs http://127.0.0.1:$((PORT + 2))/metrics
        $scale machine load logs 1/1 --addr $addr --keys 10000
        $scale machine traffic logs run --addr $addr --keys 10000 --rate 500 --warm-up 0s --duration 1h &
        $scale control --addr $addr quiet full incremental fingerprint --uri $PWD/backups --seconds 10 | tee -a steps
        touch logs/run.stop
        wait $!
        $scale usage sum $start $(date +%s) logs/usage.jsonl
        $scale plot logs/run.json run.svg --steps steps --json
        $scale machine kill data""", ["mb_per_second_per_node", "busy cores", "worst write p99"]),
    "metadata": Case(
        "$BENCH/scale metadata --heap 512m --base-port $PORT --nodes 12 --ranges 100 --seconds 2 --prebuilt",
        ["split"]),
    "dense": Case(
        "$BENCH/scale dense --base-port $PORT --replicas 20 --rate 500 --settle 1 --warm-up 1 --seconds 10",
        ["idle_percent_of_a_core", "longest_stall_at_a_crash_ms", "whole_after_a_restart_seconds"]),
    "at-peak": Case(
        f"$BENCH/failures at-peak {PLACED} {LIGHT} --command-cores $CORES --warm-up 15 --away 1 --seconds 5"
        " --fault zone-returns node-starved", ["worst_write_p99_ms", "fault_seconds"]),
    "bad-node": Case(
        f"$BENCH/failures bad-node {SMALL} {SHARING} {LIGHT} --router-cores $CORES --warm-up 15 --seconds 7"
        " --return-seconds 1 --fault lossy", ["leases_during", "normal_after_seconds"], hosts),
    "overload": Case(
        f"$BENCH/failures overload zone {LOCAL} {LIGHT} --nodes 3 --clients 2 --warm-up 1 --seconds 2 --after 1 --json",
        ["answers_per_second", "longest_stall_ms"]),
    "restarts": Case(
        f"$BENCH/failures restarts {LOCAL} {LIGHT} --warm-up 1 --restarts 1 --every 10", ["longest_stall_ms"]),
    "memory-cap": Case(
        "$BENCH/failures memory-cap --base-port $PORT --memory-limit '' --keys 10000 --request-keys 1000 --seconds 10",
        ["small SET: answered", "held"]),
    "crowded": Case(
        f"$BENCH/traffic crowded --base-port $PORT {SHARING} --keys 10000 --rate 500 --warm-up 15 --windows 1"
        " --export-rate 16KiB --rows full,floor", ["full: worst write p99", "floor: worst write p99"], compiler),
    "tls": Case(
        f"$BENCH/traffic tls {PLACED} --modes tls --keys 10000 --rate 500 --warm-up 2 --seconds 3 --json",
        ["peak_ops", "redis_ops", "put_p99_ms"]),
    "long-run": Case(
        f"$BENCH/traffic long-run results {PLACED} {LIGHT} --warm-up 1 --minutes 0.25 --backup-every 0.2 --json"
        " && test -s results/latency.svg", ["resident_mib", "longest_stall_ms"]),
    "transfers": Case(
        f"$BENCH/traffic transfers {PLACED} {LIGHT} --warm-up 1 --seconds 5 --traffic backup",
        ["ops_per_second", "cpu_us"]),
    "reads": Case(
        f"$BENCH/traffic reads {PLACED} --keys 10000 --rate 500 --warm-up 1 --seconds 3 --traffic hot",
        ["ops_per_second", "cpu_us"]),
    "scale-up": Case(
        f"$BENCH/traffic scale-up {LOCAL} --keys 10000 --ranges 6 --node-cores 2 --in-flight 8 --warm-up 1 --seconds 3",
        ["ops_per_second", "cpu_us"]),
    "large-msets": Case(
        "$BENCH/failures large-msets --base-port $PORT --heap 512m --clients 2 --keys 1000 --seconds 2",
        ["slowest_set_seconds"]),
    "large-packets": Case(
        "$BENCH/failures large-packets --heap 512m --clients 1 --seconds 2 --json", ["writes"], hosts),
}
