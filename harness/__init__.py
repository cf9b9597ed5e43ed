"""Drives Stillframe from outside. `faults` is the fault test, and `bench` has the benchmarks. Every wait has a limit.

They share the rest: `command_line` runs the `stillframe` command, `cluster` starts nodes, `resp` speaks the Redis
protocol, `network` puts distance and loss between hosts, and `waits` repeats what has not worked yet.
"""
