"""Shows, on hand-made histories, that the checker accepts what is allowed and catches each broken promise."""
