"""A run that destroys majorities and repairs their ranges. Writes may be lost in it, so it has a judge of its own."""
