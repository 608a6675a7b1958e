# 4517: Deaf scheduler is never replaced

State: fixed. Harm: stops. Found by the tester `core`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A scheduler that no worker can reach is never replaced while its own outgoing connections work, as after a firewall reload that closes its port. No stand-in took over in 80 s, and about 395 steps in a row were not accepted. A full cut of the same machine is over in seconds. The heartbeats go on links that the scheduler dials, whether or not it hears any worker (scheduler/leadership/heartbeats.py:35), and they veto every claim (scheduler/leadership/stand_in.py:178).

## Fix

Once a seal has had no report for 7.5 s, the heartbeats stop for the stand-ins' workers that have not reported, and one of those takes over. The scheduler's own ticks measure that, so one that is merely busy is not replaced.
The replaced scheduler still reaches every worker, and so takes the lead back. If it then begins no epoch, it tries no more while another leads.

## Test

`test_a_scheduler_that_no_worker_can_reach_is_replaced_for_good` in `tests/simulated/recovery/test_half_faults.py`.

## Cost

That one try is a second outage of about 10 s.

## What did not work

Letting a worker disregard heartbeats while its own link goes unanswered was not built. It could not tell a closed port from a scheduler that is busy with a large job.
