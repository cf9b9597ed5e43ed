"""Switchovers between two clusters, while the command and nodes are killed."""
