# 4404: Cut simulation piles onto one worker

State: open. Harm: lost. Found by the tester `core`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

After the link between the simulation and the cluster has been down for 10 s, with no worker in any trouble, all ranks and their states move to one machine. With 8 workers and a time average of 120 MB a step, one worker got 40 of 40 ranks and 1,075 to 1,254 MB against its limit of 700 MB (with 14 workers, 1,541 against 560), so a control group would kill it. Its executor was killed for memory, and in 2 of 5 runs an accepted step was `failed` and left out of the average. The case cuts twice, but one cut overfills the worker too (4 of 4), and a 10 s pause of a one-machine cluster also puts all ranks on one worker (seen once). The ranks' complaints from during the cut arrive after the heal and count as fresh (worker/ingest/control_links.py:139). Each bars a machine until only one is left (scheduler/membership/detours.py:21), and a placement that does not fit is installed anyway (scheduler/placement/assignment.py:128). 0.6.0 has it too.

## Fix

None has landed.

## Test

`tests/known/cases/core/cut_simulation_piles_onto_one_worker.py`, as an expected failure.
