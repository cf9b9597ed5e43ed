"""Measures what faults and overload cost the clients."""
