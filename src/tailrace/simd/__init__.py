"""The loops that read every byte of a field: some in C, and some that LLVM compiles from a program."""
