"""A fault test of change feeds, imports, reverse scans, merged fulls and named users."""
