# 8810: One member in a Latin-1 locale stops the whole pool

State: fixed. Harm: stops. Found by the tester of outside conditions, a model.

## How it showed

A member named "µ=1" got no place, and nor did any after it.

## Cause

The rank encoded its file's name in its own locale, and the planner could not encode that name again.

## Fix

A member's files are named in UTF-8 whatever the locale, and the planner passes over names that are not.

## Test

`test_renamed_results_stray_files_and_another_locale_stop_nobody` in `tests/cluster/pool/test_troubles.py`.

## Cost

None.

## What did not work

Names in pure ASCII would have moved the folders that 0.8.0 has made.
