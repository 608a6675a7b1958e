# 8802: Under conda's Python, `--notify` sends nothing

State: fixed. Harm: untold. Found by the tester of outside conditions, a model.

## How it showed

Neither `fired` nor `closed` was sent, and the command exited with 0.

## Cause

The notifier called `os.memfd_create`, which conda's Pythons lack. The project has its own function for just that reason.

## Fix

It uses that function, and ruff now bans the other. The exit code is the matter of 8615.

## Test

`test_notices_outlast_an_odd_value_and_need_no_memfd_create` in `tests/cluster/cli/test_notify.py`. CI also runs that file on conda's Python.

## Cost

None.
