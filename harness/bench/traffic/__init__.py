"""Measures how fast a healthy cluster serves, and what a request costs it."""
