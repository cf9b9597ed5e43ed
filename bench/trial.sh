#!/bin/bash
# One of six experiments, in turn.
export CORES=0-3/4-7/8-11 CLIENT=12-17 RATE=57600 THREADS=4 WARM=30
n=$(( $(cat /tmp/trial-count 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/trial-count
t() { python3 ../candidate/bench/trial.py "$B/bin/stillframe" "$@" 2>/tmp/trial.err || tail -c 900 /tmp/trial.err; }
B=$(realpath ../candidate)
case $n in
1) echo 0.6.0; B=$(realpath ../start); KEEP=/var/tmp/lead/old FRESH=1 LEAD=-1 BKAT=4 t 12 first;;
2) WHY=1 FRESH=1 LEAD=-1 BKAT=4 t 12 first;;
3) STAGES=2 t 4 base rpoll=0,a=400 rpoll=0,a=400,b=1 b=1 poll=0,a=300,b=1;;
4) OPTS0=-XX:+UseCompactObjectHeaders OPTS1=-XX:+UseTransparentHugePages t 4 base hi=wal-write hi=wal-write+ranges+writer hn=wal-write+ranges+writer up=10;;
5) echo 0.6.0; B=$(realpath ../start); KEEP=/var/tmp/lead/old t 8 later;;
6) OPTS2=-XX:+UseCompactObjectHeaders OPTS0=-XX:+UseTransparentHugePages t 4 base gap=1000,rpoll=0,a=400 poll=200,gap=0 poll=0,rpoll=400 poll=600;;
esac
