"""Measures many machines, nodes or replicas. bench/README.md shows a whole run on many machines."""
