# 1603: A replacement goes on from an analysis that ended long before, and says nothing

State: fixed. Harm: wrong. Found by the third core tester.

## How it showed

`count[:50]` was replaced at step 140 by the plain count, which gave 51 for 145, with no reason. The same happened to an analysis that one replacement dropped and the next brought back, while the first job was still slow.

## Cause

As in [1602](1602-replacement-after-a-cancelled-backlog.md): the old pipeline had reached its own end, and that was all that was asked.

## Fix

That of 1602.

## Test

That of 1602, and the tester's two cases.

## Cost

None that was measured.

## What did not work

The first design held.
