"""One simulation with ranks in Python, C and Fortran, its record, and the judge of that record."""
