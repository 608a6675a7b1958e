"""The ADIOS2 engine: its cost, and a check on WarpX."""
