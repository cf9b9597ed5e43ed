"""Drives Stillframe from outside, for the benchmarks in bench/ and the fault test in faults/. Every wait has a limit.

`command_line` runs the `stillframe` command, `cluster` starts nodes, `resp` speaks the Redis protocol, `network`
puts distance and loss between hosts, and `waits` repeats what has not worked yet. The scripts in bench/ find this
package through the link bench/harness.
"""
