"""Leaves a backup schedule alone for some compressed days, through crashes and an outage, and checks what it made."""
