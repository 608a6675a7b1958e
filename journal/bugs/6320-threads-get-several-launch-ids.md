# 6320: Threads of one process get several launch ids

State: fixed. Harm: stops. Found by the tester of launches, before any release had it.

## How it showed

Eight threads each opened the bridge of one rank at the same moment, with no launcher or name. In 8 of 150 processes they had two or three launch ids, with which ranks form no run.

## Cause

The process drew its random id at the first call, through `functools.cache`. That takes no lock, and drawing lets other threads run.

## Fix

The random part is drawn as the module is imported. The pid beside it tells forked children apart.

## Test

`test_threads_that_open_their_bridges_at_once_have_one_id_and_a_forked_child_has_another` in `tests/cluster/bridge/test_launch.py`.
