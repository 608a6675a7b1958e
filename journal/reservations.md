# What a yes vote holds

## Problem

Under random faults, four puts of the rank with the largest piece took 0.23 to 0.52 s, against a bound of 0.2 s. All came just
after a job was submitted. A vote only counted buffers, and a new contract replaced them, so `put` could be the first to touch
one. Fresh pages are usually cheap, which is why the clock rarely shows it.

We confirmed it in two ways, at b0ac28e. Counting page faults showed 10,241 in one `put`, for the static copy on step 0. And with
the bridge's allocations slowed to 20 ms a MB, the fault test found 78 violations, with puts of up to 0.74 s.

Listing everything else that `put` could wait for found a worse case. The union of the jobs' reads was worked out under the lock,
and for ten jobs with random strides it took **75 s** and made 12,734 parts. The scheduler and the workers computed it too.

## Options

| Option | Outcome |
|---|---|
| Stay off the new placement until the new buffers exist | Not built. The rank would cast no votes meanwhile, so a new job would cost the others steps. |
| Buffers as large as the whole block, touched as far as needed | Not built. Up to 64 blocks of address space in a process that is not ours. |
| Switch the whole contract once all promised steps fit the new budget | Not built. With 32 small steps promised, the start of a large job would depend on timing. |
| **Each vote holds its buffer and its cut** (bd0c37b) | Chosen. `put` takes both from a dictionary. |

Slow work became an action of the state machine, a chore, which the shell runs without the lock and the simulator after a random
delay. A new contract renews the reservations one at a time, and a step that does not need a larger buffer keeps its own. The rank
says when it is ready, and only then does the job start.

With the slowed allocations the worst `put` is now 0.18 s, which is a waiting one, and touches at most one page. The checker counts
a put's fresh pages on every run, since it cannot count on a slow machine.

## The union

Each box had the *fragments* of the earlier ones subtracted from it. Subtracting the earlier boxes whole gives the same elements in
787 parts and 9 ms. At 4,096 ranks that could still hold the scheduler up for half a minute, so it plans by a bound: the smaller of
the sum and the hull. That is exact for reads that are apart or nested.

Two ideas were dropped unbuilt. Refusing a job whose union has too many parts is unsound, as cancelling a job that covers the
others would bring the parts back. Counting exactly by classes of indices takes time in proportion to an axis' length.

## What went wrong

A review with the simulator found that a rank which was behind renewed steps that the new job would never read, at 17 times its
budget. It also found that a job installed twice, by two schedulers, never got its static arrays again. Neither showed in the seeds.
