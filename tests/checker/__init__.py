"""Judges a run by what its ranks and analysts sent and got, knowing nothing of how Tailrace works.

`records` is the evidence, `judge` the rules and `models` the right answers: all three are plain values and
pure functions. `ranks` and `analyst` gather that evidence from a real cluster: `python -m tests.checker`.
"""
