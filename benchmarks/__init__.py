"""Measurements of Tailrace. Run each as `python -m benchmarks.NAME`; `--help` states its method."""
