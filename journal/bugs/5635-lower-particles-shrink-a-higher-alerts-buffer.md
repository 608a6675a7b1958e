# 5635: With buffer_bytes, a lower job's particles make a higher alert skip steps

State: fixed. Harm: promise. Found by the tester `clients`, a model.

## How it showed

Two ranks have `buffer_bytes=30_000_000`. An alert of priority 1 reads one column, 4 MB a step, and a quick job of priority 0 reads 24 MB more. Steps are 0.4 s apart, and on every other step rank 1 is a step behind. The alert skipped 6 of 30 steps with `late offer`, in both tries (G6, O7). Without the lower job it skips none. With both bridges in one process it skipped 11 of 30, and 15 of 30 in lockstep with steps of 20 ms. In lockstep at 0.2 s it skipped none. b4ebbfcf fails too, and skipped 1 in the case. This is a relative of 5524 and 5526.

## Cause

All priorities' columns of a step share one buffer. So the rank held and promised only as many steps as fit with the lower job's columns, which was one, although seven of the alert's would have.

## Fix

`put` copies a lower priority's particles only if they leave room for three further steps of the higher ones. The rank can then promise four steps, whatever the lower one reads.
Fields have the same rule, but there the lower job is refused at its submit, since its size is known.

## Test

`test_a_lower_priority_leaves_a_higher_one_the_room_for_its_next_steps` in `tests/unit/bridge/test_particle_tiles.py`. The tester's case skipped no step in 3 of 3 runs.

## Cost

In that case the lower job now skips every step, with a reason that names `buffer_bytes`: it needs 40 MB, and not 30.
