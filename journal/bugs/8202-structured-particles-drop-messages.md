# 8202: Particles in a structured array make a rank drop its worker's messages

State: fixed. Harm: stops. Found by the tester of the ranks, a model.

## How it showed

A rank put particles as a structured array, while the jobs read only its mesh. Its thread raised at every heartbeat, and dropped what had come behind that heartbeat. A new job stayed `starting`.

## Cause

The rehearsal checked an outline of the particles, which had lost their fields. The error unwound through the loop that delivers a batch of messages.

## Fix

Three rules. Particles are never rehearsed, as in [8201](8201-list-of-arrays-kills-the-simulation.md). A rehearsal that fails only turns the shortcut off. An error in acting on one message is logged, and the next message is delivered (`Channel._deliver`).

## Test

`tests/cluster/bridge/test_every_argument.py`: `test_particles_in_a_structured_array_are_not_rehearsed` and `test_a_failed_rehearsal_only_turns_the_shortcut_off`. Also `tests/unit/net/test_delivery.py`.

## Cost

None.
