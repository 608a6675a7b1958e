# 3581: A hung step moves to a worker that had hung before

State: fixed. Harm: promise. Found by the suite.

## How it showed

After a change to the ranks' buffers had shifted the simulator's timing, `test_two_sick_workers_that_are_tried_again_in_turn_do_not_excuse_each_other` waited 30.3 s for a result, where it allows 30.

## Cause

One sick worker's probation ended while the other's try was hanging. The move that relieved the one brought the other back, so the same step hung twice in a row. That had always happened in this test, with a wait of 25 s.

## Fix

A move that takes all work off a worker brings no such worker back, unless the others cannot take the work. The return then waits for the restarted step, as it does at any other time.
