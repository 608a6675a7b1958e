# 5108: One look at `x.coords` fails a client's later jobs, even if they follow the advice

State: fixed. Harm: stops. Found by the tester `clients`, a model.

## How it showed

After `client.array("n").coords["z"]`, a new job on a new array that used only `n.labels.coords["z"]` was `failed` on a shifted step. Its reason says to use `x.labels.coords`, as the changelog does (U3). Only a new client helps, and nothing says so. It works in the last release, and before `6df9d931`. It showed in every run, and the control passes.

## Cause

The fix of 5091 keeps the note for as long as the client and the run last (`client/client.py`), and the reason in `protocol/arrays/shifts.py` does not tell of that.

## Fix

The reason says that the advice needs a recipe or a new client. The failure itself stays, since nothing shows whether the numbers of an earlier look are still in use.

## Test

`test_coordinates_count_as_taken_for_all_arrays_of_a_client` in `tests/cluster/analyses/test_moving_window.py`.

## Cost

None.

## What else was tried or weighed

Forgetting the note at each submit would have brought bug 5091 back for a second job with the same `z`.
