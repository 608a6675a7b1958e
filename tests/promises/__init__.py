"""The promises, one file each, tried on real processes and judged by `tests.checker`."""
