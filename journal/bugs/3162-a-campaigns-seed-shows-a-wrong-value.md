# 3162: A seed of the campaigns shows a wrong value

State: open. Harm: wrong. Found by the simulator.

At `4679df27`, `test_every_surviving_step_counts_once[7053]` in `tests/simulated/jobs/test_campaigns.py` fails. The analysis `sliced` gives `ok` at step 50, with no reason, and with another value than the model expects.
Its job says that it goes on from its state after step 30. The seed passes on the commit before.

That commit changes when the states that a save holds are freed, and it has been reverted ([3224](3224-frequent-saves-never-free-their-states.md)).

The value is that of the state after step 30 plus step 50. At step 50 a replacement had widened the slice from 7 to 12 elements. It went on from that earlier state, and so left out steps 32 to 49.
An edit may do that, but its first result must say so. This one had no reason, and `since` was 0.

Why the remark is missing is not known. The reverted commit may only have moved the seed's timing, so the fault is probably still there.
