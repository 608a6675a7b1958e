# 1649: The items of a scan's state are exchanged at a restart

State: fixed. Harm: wrong. Found by the third tester of the operator's tools.

## How it showed

A scan built its dict from a set of names. With an unchanged recipe it gave 11,550 for 780 after eight runs, as `ok`. The same happened under a `version=` if the keys were written in another order. 0.5.0 has it too.

## Cause

A state's arrays were saved by their position, and the order of a set depended on each worker's hash seed.

## Fix

The saved map has each array's keys, and a restart goes by those if the scan has the same ones.
Executors also have one fixed hash seed, since a set's order would else still decide the order of shapes, lags and calls.

States of 0.5.0 have no keys, and go by position.

## Test

`test_the_items_of_a_state_go_on_by_their_keys_in_any_order` in `tests/unit/campaign/test_earlier_lags.py`, and `tests/cluster/worker/test_ordinary_process.py`.

## Cost

A field in the saved map. An analysis sees `PYTHONHASHSEED=0`.

## What did not work

The first version added the keys to the map in memory alone, and the test showed that the file lacked them. Sorting the keys was rejected on paper, since 0.5.0 saved them as they were written.
