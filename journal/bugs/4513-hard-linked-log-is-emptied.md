# 4513: A backup of the log by hard links is emptied

State: fixed. Harm: stops. Found by the tester `backup`, a model.

## How it showed

No scheduler started in a folder that was restored from `cp -al`.

## Cause

Old entries were truncated in place.

## Fix

An empty file is renamed over them. Backups that are already empty need their log's folder removed.

## Test

`tests/unit/scheduler/test_leadership_log.py`

## Cost

One more file operation for each epoch.
