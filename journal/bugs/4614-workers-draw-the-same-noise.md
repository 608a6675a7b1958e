# 4614: Workers draw the same noise

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A helper's unseeded `rng = default_rng()` gives two ranks' blocks the very same noise on 6 of 6 steps, as `ok`. The generator is copied to each worker with its module (executor/copies/ownership.py:46). 0.6.0 gives independent noise.

## Fix

Only one copy of a generator may give noise in a program (`executor/copies/noise/generators.py`). A copy notes the generators that it holds, the compiler notes where each copy runs,
and the executor compares their states around each call. If two calls in one partition both draw, the second fails its step with the way out.
If a copy runs in several partitions or callers, a call that draws is made once more. A function that has filled a memo then draws nothing, and is right on every block. One that draws again fails.
The copy's pickle is unchanged, since generators are named by their places in its memo.

That left two analyses with the same numbers, and a copy that started again whenever its program was loaded again. A second fixer made the right job-wide (`executor/copies/noise/rights.py`):

- The right belongs to a call, not to an analysis. Two analyses of one noisy array see the same noise, as in Python.
- Pipelines cannot hear of each other's draws, so the compiler picks one. It prefers one whose code names a method of the generator, since a shared object of settings may hold a generator that only one analysis uses. A bad pick gives a refusal, never a wrong value.
- A worker tells its executor whether the job has had earlier steps, legs or runs. After earlier steps or legs no new copy gets the generator's own numbers. The first one keeps them ([5421](5421-particle-job-ends-a-higher-jobs-generator.md)).
- A NumPy generator without a seed promises only fresh noise. So such a copy is seeded anew between the two calls, and keeps that seed only if the second call draws. A table from the first call is still the same everywhere. This also holds for later runs, and for later jobs of one process.
- A `SeedSequence` is watched too, so spawning counts as drawing.

Since 5523, such a copy is [seeded before each call](../noise-by-step.md), and not once.

## Test

`tests/unit/executor/copies/test_generators.py`, and `tests/cluster/own_code/test_noise.py` for a killed executor, a redistribution and a second run. The tester's case passes. `concurrent=` has no test.

## Cost

A program that holds a generator is pickled twice, and its tasks are listed once. A block's function that seeds a copied generator anew for each step runs twice. Neither was timed.
Two `apply` calls that each draw the same table lazily now fail, and must draw it before the call. So does one drawing task of a `map` whose other functions run on several blocks.

After a move, an `apply` that takes noise from a seeded generator gets an independent stream, and not the rest of the seed's sequence.
Python's `random.Random` does not say whether it had a seed, so it counts as seeded. A seed of 97 to 128 bits, or a state that was assigned to an unseeded generator, passes for none: its other copies get fresh noise and no refusal.
A function that counts its own calls sees the one extra call in a copy without the right.

## What did not work

At first such an `apply` failed after a move, since its values could not be Python's own. That lost accepted steps ([5462](5462-seeded-scan-fails-after-a-fault.md)). Carrying the generator's state from step to step would be exact, but would make each such `apply` a scan, with a saved state. It was not built.

The first fixer rejected these without a trial. Reseeding each copy before its first call would break a projection that is drawn lazily, and a 128-bit seed cannot be told from fresh entropy.
Calling an `apply` twice to tell a memo from noise would spoil a function that remembers its steps.

## The simulator's salt

The fix failed 142 of the simulator's tests, whose analysis `salted` drew from one copied generator on several blocks. That salt is meant to differ in every computation, which its copies did not ensure. It now comes from the global generator, which the scenario seeds and no task copies. No seed, fault, limit or assertion changed.
A first attempt took it from the system. Another model read that attempt and found it as strict, but it failed `test_a_seed_replays_exactly`, which compares the bytes of messages.
