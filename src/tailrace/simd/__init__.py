"""The inner loops of the executors, in C, compiled once for each instruction set."""
