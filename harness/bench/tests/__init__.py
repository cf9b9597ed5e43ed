"""Runs of the benchmarks that show only that they work."""
