# 4405: The first new worker gets everything

State: fixed. Harm: lost. Found by the tester `core`, a model.

## How it showed

The manual says that all old workers may be signalled before the new ones start. Eight then handed everything to the first new one, which took up to 1,258 MB against a limit of 700.
In 2 of 4 runs its executor was killed until accepted steps were `failed`.

## Cause

A retiring worker was benched as soon as any other existed. Who serves was decided before anybody looked at memory, and the placement was then installed whether it fitted or not.

## Fix

`Membership.select` asks whether the reservations and the backlog fit on those that would be left. If not, retiring workers serve on, and a flapping one comes back as if the second copies needed it.
The registry keeps the placement without them in view, as it does for copies that should move apart. Once its reservations fit, nothing more is lent, and the workers go as soon as the backlog fits too.

All retiring workers stay or go together. The case's fullest worker took 412 MB with the first version of this fix.

## Test

The three tests of retiring workers in `tests/simulated/placement/test_crowding.py`. Each fails without the fix.

## Cost

A worker that the jobs cannot do without no longer leaves at SIGTERM. It waits for new workers, a cancel, or a second signal. An epoch that benches a worker works out one more placement, which was not timed.

## What did not work

The first version looked only at the reservations, so a backlog could still overfill the new worker. It also had a mechanism of its own to notice a cancel.
The first tests had five workers for four ranks. Each such worker reserves a whole step, so any one of them could take everything.
