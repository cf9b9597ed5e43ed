# Builds in a checkout

Maven rewrites jars in place, which breaks a running node that has yet to load a class. So the launcher builds a copy of the sources into a directory named by their checksum, laid out as an installed package, and deletes only builds that no process names. The checksum took 19 ms when added. The price is a full compile after each change: 19 to 33 s on a busy 32-core machine, rehearsal included. Comparing modification times would be cheaper, but would rebuild after a branch is switched and switched back (reasoned, not measured).

Nodes default to ZGC because the product's main figure is a tail latency. That choice was not measured here; `STILLFRAME_GC` is there to compare collectors.
