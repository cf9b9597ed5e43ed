#!/bin/bash
# One of six experiments, in turn.
export CORES=0-3/4-7/8-11 CLIENT=12-17 RATE=57600 THREADS=4 WARM=30
n=$(( $(cat /tmp/trial-count 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/trial-count
t() { python3 bench/trial.py "$PWD/bin/stillframe" "$@" 2>/tmp/trial.err || tail -c 900 /tmp/trial.err; }
case $n in
1) FRESH=1 LEAD=-1 BKAT=4 t 12 first;;
2) t 4 base d=1 up=10 upidle=1 rt=1;;
3) DETAIL=2 t 4 up=10 up=10,poll=0,gap=0 up=10,poll=0 up=10,poll=0,rpoll=200,gap=0 up=10,poll=150,gap=250;;
4) t 4 poll=0,gap=0 poll=0,gap=0,up=10 poll=0,gap=0,upidle=1 poll=0,gap=0,rt=1 poll=0,gap=0,rt=1,idle=1;;
5) NOBK=1 t 4 poll=0,gap=0 poll=0,gap=0,rt=1 base;;
6) GC=G1 OPTS="-XX:MaxGCPauseMillis=2 -XX:+UseTransparentHugePages" t 4 poll=0,gap=0 poll=0,gap=0,rt=1 base;;
esac
