# 8505: A pool's machine that is cut off, but reaches the folder, is given new members

State: open. Harm: stops. Found by the tester of pools, a model.

## How it showed

A new member was seated on it, stayed `starting` with no remark, and skipped all 375 steps, although two other machines had room. A running member whose home it was stayed `degraded`, with 17 of 468 accepted steps recorded. In an earlier try all were recorded once the cut had healed.

## Cause

`PoolFolder.machines` judges life by a file's age alone, and `Home.turn` opens a cluster only with all its workers. This is from reading.

## Fix

None was tried. A machine whose workers its clusters call silent could count as silent, and a cluster could open with the workers that it has.

## Test

`tests/known/cases/cut_off_machine_gets_members.py` is an expected failure. It judges only the new member.
