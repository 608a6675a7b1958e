# 3582: A worker stays benched after its pause has ended

State: fixed. Harm: stops. Found by the simulator.

## How it showed

Seed 9 of `test_a_peek_that_nobody_holds_leaves_nothing_behind_whatever_fails_meanwhile` paused a worker for 1.5 s. It was benched as cut off, and had not returned after 300 s. The other two workers went on.

## Cause

The root reports whom it hears on a second link, and only when that changes. Its news that the silence was over went on that link just before the new epoch replaced it, and never arrived.
My first guess was that two reports of one tick had overtaken each other. Numbering them changed nothing, and was taken back.

## Fix

If the last report went on a link that is dropped, it is sent again on the main one.
