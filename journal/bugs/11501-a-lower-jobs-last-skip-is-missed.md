# 11501: After SIGTERM, a lower job's row for the last accepted step may say `missed`

State: open. Harm: promise. Found by the lead, who ran the case of [8004](8004-a-lower-recipe-lacks-accepted-steps.md) again.

## How it showed

A kept sum ran beside an alert of a higher priority, and the whole cluster had SIGTERM and time to save. In 7 of 12 runs the sum lacked the last accepted step, which only the alert had got.
In 4 of those its row said `missed` in place of `skipped`, so the case failed. The sum's `reason` then named the gap, except in one run whose rows were not kept. The sum had every earlier accepted step.

## Cause

This is from reading. A step is offered to a lower priority only once the higher one has it, and offers end when all workers retire. The recorder leaves once the job's own last step is saved, which can be before the skip is published.

## Test

It has none, since two attempts did not show it: 89 simulated stories, and 28 runs of a real-process test whose ranks share one process. Only the case of 8004, whose ranks are separate processes, does.

## What did not work

No fix was tried, since it was found at the release. The offers could end on one step for all priorities.
