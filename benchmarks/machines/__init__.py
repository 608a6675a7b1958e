"""Drivers for runs on separate machines.

`start.sh` starts one machine's part of a run. Gather the output directories, and give them to `figures`,
which also judges every result. Clocks must agree. `replay` sends the same pieces over plain sockets,
and `windows` works out from such a replay what a flood would gain by running further ahead.
"""
