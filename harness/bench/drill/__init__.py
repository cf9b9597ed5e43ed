"""bench/drill: recoveries, timed and checked against what clients recorded."""
