# 3162: A seed of the campaigns shows a wrong value

State: open. Harm: wrong. Found by the simulator.

At `4679df27`, `test_every_surviving_step_counts_once[7053]` in `tests/simulated/jobs/test_campaigns.py` fails. The analysis `sliced` gives `ok` at step 50, with no reason, and with another value than the model expects.
Its job says that it goes on from its state after step 30. The seed passes on the commit before.

That commit changes when the states that a save holds are freed, and it has been reverted ([3224](3224-frequent-saves-never-free-their-states.md)).
The cause is not known. The commit may free a state too early. It may also only have moved the seed's timing, in which case the fault is still there, in the product or in the model.
