#!/bin/bash
export CORES=0-3/4-7/8-11 CLIENT=12-17 RATE=57600 THREADS=4 WARM=30 KEEP=/var/tmp/lead/keep
n=$(( $(cat /tmp/trial-count 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/trial-count
t() { python3 ../candidate/bench/trial.py "$PWD/bin/stillframe" "$@" 2>/tmp/trial.err || tail -c 900 /tmp/trial.err; }
io='set -- $PIDS; python3 ../candidate/bench/trial-io.py $1 38'
case $n in
1|2) rm -f /tmp/lead/io.txt; HOOK=$io FRESH=1 LEAD=-1 BKAT=4 t 7 first; head -c 1000 /tmp/lead/io.txt;;
4) t 5 base up=0 wn=0 up=0,wn=0;;
6) RATE=28800 WARM=25 t 3 base always never;;
esac
