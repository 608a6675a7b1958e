# 1654: Workers keep links that were proved with a replaced token

State: fixed. Harm: hole. Found by the third operator tester. 0.5.0 has it too.

## How it showed

The operator restarted the scheduler with the same contact file and a new `TAILRACE_TOKEN`. New clients with the old token were refused. A running `tailrace watch tcp://...` got 140 more results in 12 s.

## Cause

A token is proved once, when a link opens. Results come straight from the workers, whose links outlive the scheduler.

## Fix

When a worker reaches a scheduler, it closes every link that others opened with another token (`worker/process.py`). A client that has the contact file reads it again, and goes on. The case passes.

Ranks keep their links, so that a change of the token ends no run. Such a link can read no result, and run no code.

## Test

`test_a_reader_with_a_replaced_token_gets_no_more_results_and_the_run_goes_on` in `tests/cluster/test_succession.py`, which fails without the fix.

## Cost

None.

## What did not work

Closing them on the worker's next tick made the case pass, but not the test. One more result got out.
