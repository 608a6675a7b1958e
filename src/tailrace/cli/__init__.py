"""The `tailrace` command."""

from tailrace.cli.commands import main

__all__ = ["main"]
