"""A cluster that serves while it is restored, under faults."""
