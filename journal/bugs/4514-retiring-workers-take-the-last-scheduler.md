# 4514: Retiring workers take the last scheduler

State: fixed. Harm: stops. Found by the tester `core`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Once a stand-in leads (the scheduler crashed or got SIGTERM, and the status is `healthy` again), replacing the workers as operations.md says (signal the old ones, start new ones) leaves no scheduler for good. The old workers exit with 0, the new ones never start a stand-in, and every further step is skipped until a person starts a scheduler. It took 4 of 8 replacements. The old worker whose stand-in leads exits as soon as it is drained, without asking whether a successor runs (worker/state_machine.py:141). A new worker starts its stand-in only after a first heartbeat (worker/cluster/stand_in_link.py:52), and those go out every 0.4 s (scheduler/shell.py:61), which is longer than the handover. 0.6.0 has no stand-ins.

## Fix

A stand-in that leads releases its own leaving worker only once a worker of the new epoch has said that its stand-in could lead.

## Test

`test_the_worker_whose_stand_in_leads_retires_only_once_another_could_lead` in `tests/simulated/recovery/test_half_faults.py`.

## Cost

That worker leaves later, by the time that a stand-in takes to start. If no other can write the log, it leaves after the usual 10 s without a release.
