# 4614: Workers draw the same noise

State: partly fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A helper's unseeded `rng = default_rng()` gives two ranks' blocks the very same noise on 6 of 6 steps, as `ok`. The generator is copied to each worker with its module (executor/copies/ownership.py:46). 0.6.0 gives independent noise.

## Fix

Only one copy of a generator may give noise in a program (`executor/copies/generators.py`). A copy notes the generators that it holds, the compiler notes where each copy runs,
and the executor compares their states around each call. If two calls in one partition both draw, the second fails its step with the way out.
If a copy runs in several partitions or callers, a call that draws is made once more. A function that has filled a memo then draws nothing, and is right on every block. One that draws again fails.
The copy's pickle is unchanged, since generators are named by their places in its memo.

Still open: two separate analyses that draw from one generator get the same numbers, and a copy starts again from its first state when its executor loads the program again.
Both follow from the code, and were not run. A bare `SeedSequence` is not watched.

## Test

`tests/unit/executor/copies/test_generators.py`. The tester's case passes. `concurrent=` has no test.

## Cost

A program that holds a generator is pickled twice, and its tasks are listed once. A block's function that seeds a copied generator anew for each step runs twice. Neither was timed.
Two `apply` calls that each draw the same table lazily now fail, and must draw it before the call. So does one drawing task of a `map` whose other functions run on several blocks.

## What did not work

These were rejected without a trial. Reseeding each copy would break a projection that is drawn lazily, and a 128-bit seed cannot be told from fresh entropy.
Calling an `apply` twice to tell a memo from noise would spoil a function that remembers its steps.

## The simulator's salt

The fix failed 142 of the simulator's tests, whose analysis `salted` drew from one copied generator on several blocks. That salt is meant to differ in every computation, which its copies did not ensure. It now comes from the global generator, which the scenario seeds and no task copies. No seed, fault, limit or assertion changed.
A first attempt took it from the system. Another model read that attempt and found it as strict, but it failed `test_a_seed_replays_exactly`, which compares the bytes of messages.
