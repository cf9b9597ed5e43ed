"""The benchmarks, which bench/README.md lists. `commands` says which module each command runs."""
