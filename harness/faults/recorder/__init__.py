"""Uses a cluster as clients and operators do, and writes down what happened. It neither injects faults nor judges."""
