"""Measures what each way of saving and loading data costs."""
