# 111: A frozen machine's replacement wipes the healthy workers

State: fixed. Harm: lost. Found by the core tester.

## How it showed

The scheduler's machine froze between two runs. Its replacement waited 3 s and took a job. The healthy workers came after 9 s, and lost the campaign.

## Cause

The frozen machine's kernel still accepted connections, and that was read as a scheduler that had ended. Idle workers had no reason to read the contact file.

## Fix

Only a reset shows that the predecessor has ended. Anything else is silence, and earns its workers 40 s. They now read the file every 2 s, and so come long before that. See [110](110-slow-clock-scheduler.md).

## Test

`test_a_port_that_takes_a_connection_and_says_nothing_is_no_sign_of_an_end` in `tests/unit/scheduler/test_succession.py`. It replaces a test of the old function. The case passes.

## Cost

A cluster without jobs waits 40 s, and not 3 s, after a predecessor that hangs or whose host name no longer resolves.

## What did not work

Waiting without a limit was not built. The file lists no workers, so a file left by a machine that is gone for good would block every later cluster. The 40 s can still run out, but only if the surviving workers have a fault of their own.
