"""Observes what an analyst's code reads: files, listings, failed opens and environment variables.

`events` logs what the process asks for, `subjects` picks the analyst's reads from that log, `fingerprints`
tells what each holds, `watcher` gathers those that feed a state, and `imports` those of imports.
"""
