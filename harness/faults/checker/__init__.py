"""Judges a record against Stillframe's promises. It talks to nothing.

Every value and every increment is unique, so each version that anyone saw leads back to one request. From those
requests the checker works out what each key held at each timestamp (`ledger`), and holds all answers against that.
"""
