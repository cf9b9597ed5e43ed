"""Runs a cluster on this machine, and breaks it."""
