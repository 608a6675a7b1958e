# 3221: An interrupt as a put begins stops the run

State: fixed. Harm: stops. Found by the record tester. It was in no release.

## How it showed

A timer's signal handler raised at random moments inside `put`, and the solver caught that and went on. After one such moment no later step was accepted, and `close` waited for over 50 s.

## Cause

`Rank.begin` lay outside the `try` that gives a step up. An exception just after it had taken the step's buffer left the outbox waiting for that copy for good.

## Fix

Commit `0972ce27` gives the step up then too. It is `lost`, and the run goes on.

## Test

At the end of `tests/unit/bridge/test_handoff.py`.
