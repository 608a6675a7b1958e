# 10453: A pool counts the changes of a job as crashes

State: fixed. Harm: promise. The tester of the operator's tools, a model, found it.

## How it showed

After several changes of a job, and some killed recorders, a member skipped steps for 27 s.

## Cause

The pause between two starts of a role doubles up to 30 s. The role has only the job's name, so each new job of that name doubled it.

## Fix

The pause is kept for each submit, and apart for the recording of what a cancelled job has left.

## Test

`tests/unit/pool/test_processes.py`. [The auditor](../testers/0.9-auditor.md) saw both of its tests fail without their rules.
