"""Repairs from each kind of source, beside transactions, imports, change feeds and continuous backup."""
