"""Drivers for runs on separate machines. `python -m tests.checker judge` judges what they record.

Start a scheduler and workers as usual, `ranks` on the simulation's machines, `analyst` on one more, and
`monitor` on each. Gather the output directories, and give them to `figures`. Clocks must agree.
`replay` sends the same pieces over plain sockets, for comparison.
"""
