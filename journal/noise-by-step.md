# Noise that follows from the step

**Superseded by [noise from facts](noise-from-facts.md).** The code that this entry describes is in release 0.7.0, under `executor/copies/noise`.

Each worker has its own copy of a function's random generator, and so has each pipeline. Which numbers should a copy give?

## The problem

The fixes of [4614](bugs/4614-workers-draw-the-same-noise.md) and [5462](bugs/5462-seeded-scan-fails-after-a-fault.md) seeded a copy once, when it first took noise. From then on its numbers depended on its past: where it had started, and which steps it had seen.
So two analyses of one noisy array disagreed after one had moved (5523). Tests that were written for this change showed the same with no fault, for `noisy[::2]` beside `noisy`, and for noise on blocks.

## The rule

A generator's own sequence serves as noise in one copy only, which is the job's only one that draws and has run since the first step.
Every other copy that takes noise is seeded before each call, from the generator's state on the call's line and the number of the step.
Without a seed, a random number of the compiler's sets the calls and jobs apart. In a `map`, the number of the block's task counts too. For an elementwise function, the partition and the tile's values do.

So a copy needs to know nothing of the others, and a step that runs again gets the same noise.

There is one exception. A call that several pipelines make keeps the own sequence if its variables have changed by its first draw, which two digests of the copy show. Seeding takes a second call, and that would count a step twice (5731).

## What is still a guess

Whether numbers are noise or a table cannot be seen from outside. A table must keep the generator's own numbers, or blocks would disagree on it. So the call is made again:
if it draws again, it takes noise. A later draw of a call in one place is noise too, if a new copy would not give the same answer.
So a function that stores noise for several steps repeats its first two batches after a move (5522).

## What did not work

For a while, a function whose second call drew nothing but gave another answer was taken to have stored noise. A new copy took over, seeded from its first call, and no number repeated for batches of 2 to 1,000.
But a function that draws a table once and also remembers its steps looks the same. A tester found two ordinary ones at once (5732, 5733), so that was taken back.

## Cost

A seeded call that feeds several pipelines, and remembers nothing, no longer gets the seed's own sequence, and its function is called once more. A generator in a scan's state keeps the sequence.
Each noisy call seeds its generator, and on tiles it hashes its arguments. Until a copy without the own sequence has taken noise, its arguments that are objects are pickled for each call. None of that was timed.

## What else was weighed

All of these were rejected on paper.

- Seeding every copy by the step would need no rights at all. But the plainest use, one `apply` with a seed, would lose Python's numbers, which it has had in every release.
- Pipelines could keep the own sequence until the first move. But one may be many steps ahead of another by then, and the one that moves cannot rebuild those steps' numbers.
- Carrying the generator as a state is exact only while all pipelines use the same steps. It would also make each such analysis a scan, with a saved state and no shared pipeline.
- Calling a function until its store is empty has no bound, and repeats what it writes to files.
