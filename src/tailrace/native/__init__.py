"""Tailrace for C, C++ and Fortran. `build` makes the library, and the rest runs inside a rank."""
