# 812: `evaluate`, or reading a result, rewinds the analyst's own class

State: fixed. Harm: wrong. Found by the clients' tester.

## How it showed

After one result that held the script's dataclass had been read, a new threshold was ignored, and the next job counted 6 for 2.
Three calls of `evaluate` in a loop over thresholds gave 53, 53 and 53.

## Cause

cloudpickle recognises a class that comes back to the process that defined it, and overwrites its members with the pickled ones.
Those methods have their own copies of the global variables.

## Fix

Tailrace's pickles set a class' members through `pythons.load_class`, which leaves alone a class that this process defined and
sent.

## Test

`test_a_result_that_holds_an_instance_leaves_its_class_as_it_is_now` and the test of `evaluate` in
`tests/unit/graph/test_freezing.py`.

## Cost

Saved states now name that function, so it must keep its name.

## What did not work

The first fix restored the classes after `evaluate`, and left results and peeks as they were.
