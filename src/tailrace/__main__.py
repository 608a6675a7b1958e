"""`python -m tailrace` is the `tailrace` command."""

import sys

# Python has put the current folder first, where any file could take the place of a library.
if not sys.flags.safe_path:
    del sys.path[0]

from tailrace.cli import main

main()
