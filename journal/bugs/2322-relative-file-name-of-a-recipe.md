# 2322: A recipe reads another folder's files through `__file__`

State: fixed. Harm: wrong. Found by a tester of ordinary use.

## How it showed

A recipe loaded the weights beside `__file__`. The workers had started in another case's folder, and the result was 28 for 8.

## Cause

`__file__` was the path as it had been typed, and the workers resolved that.

## Fix

It is absolute. To know a state of 0.5.0 or 0.6.0 again, the file is run once more with the typed path.

## Test

`test_a_recipe_finds_its_own_folder_wherever_the_workers_began` in `tests/cluster/campaign/test_recognition.py`, and `file_beside` in `tests/cluster/campaign/test_recognition.py`.
