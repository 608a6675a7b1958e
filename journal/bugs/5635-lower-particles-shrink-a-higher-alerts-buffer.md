# 5635: With buffer_bytes, a lower job's particles make a higher alert skip steps

State: open. Harm: promise. Found by the tester `clients`, a model.

## How it showed

Two ranks have `buffer_bytes=30_000_000`. An alert of priority 1 reads one column, 4 MB a step, and a quick job of priority 0 reads 24 MB more. Steps are 0.4 s apart, and on every other step rank 1 is a step behind. The alert skipped 6 of 30 steps with `late offer`, in both tries (G6, O7). Without the lower job it skips none. With both bridges in one process it skipped 11 of 30, and 15 of 30 in lockstep with steps of 20 ms. In lockstep at 0.2 s it skipped none. b4ebbfcf fails too, and skipped 1 in the case. This is a relative of 5524 and 5526.

## Cause

Not traced. By reading, all priorities' columns of a step share one buffer (bridge/particles/cutting.py, bridge/particles/memory.py). So the rank probably promises only as many steps as fit with the lower job's columns, although seven of the alert's would.

## Fix

None has landed.

## Test

`tests/known/cases/clients/lower_particles_shrink_a_higher_alerts_buffer.py`, as an expected failure.
