# 4517: Deaf scheduler is never replaced

State: open. Harm: stops. Found by the tester `core`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A scheduler that no worker can reach is never replaced while its own outgoing connections work, as after a firewall reload that closes its port. No stand-in took over in 80 s, and about 395 steps in a row were not accepted. A full cut of the same machine is over in seconds. The heartbeats go on links that the scheduler dials, whether or not it hears any worker (scheduler/leadership/heartbeats.py:35), and they veto every claim (scheduler/leadership/stand_in.py:178).

## Fix

None has landed.

## Test

`tests/known/cases/core/deaf_scheduler_is_never_replaced.py`, as an expected failure.
