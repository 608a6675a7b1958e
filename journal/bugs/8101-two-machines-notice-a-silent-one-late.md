# 8101: On two machines, a silent one takes 2 s to notice

State: fixed. Harm: promise. Found by the tester of the record, a model.

## How it showed

With two machines of two workers, a paused or cut machine delayed the alert by 1.6 to 2.2 s, in 9 of 9 pauses. With three machines it was 0.3 to 0.7 s. The manual says 0.4 s.

## Cause

`Pulses.watch` in `worker/cluster/pulses.py` times missing pulses by those that come from other machines, and with two there are none. This is from reading.

## Fix

With two machines, the worker's own ticks time the missing pulses. They only raise a doubt, which becomes a verdict once a message from a rank shows that this machine still hears.

The first version let the ticks decide alone. A machine that could send and not receive then deposed the scheduler after 0.3 s, because its ranks still counted as heard. An existing test showed that.

## Test

`test_one_of_two_machines_is_missed_within_a_second` and the test after it, in `test_pulses.py`. The tester's case gave 0.38, 0.36 and 0.39 s, with ten steps a second, and has been removed.

## Cost

Between slow steps, the verdict waits for the ranks' next heartbeat, which is 0.4 s away at most. While the ranks are paused too, the workers' heartbeats find the fault as before.
