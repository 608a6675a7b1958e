"""Random generators in copies: which call may have their numbers, and what the other copies get."""
