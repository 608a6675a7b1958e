"""A rank's particles: declaring them, checking each step's rows, and copying the contracted ones."""
