# Noise from the seed, the step and the block

It supersedes [noise that follows from the step](noise-by-step.md).

## The problem

Each worker and each pipeline has its own copy of a function's generator. Release 0.7.0 guessed whether a draw was noise or a fixed table, by calling the function a second time, and sometimes a third time on a new copy.
That took 550 lines and a table of exceptions in the manual. Batches of noise still repeated after a move (5522), and two analyses of one array could differ (5523). Attempts to mend those caused 5731, 5732 and 5733.

## The rule

The analyst says which it is. `tailrace.noise` is noise, and a table is drawn before the call. A draw from any other copied generator fails the step, and so does every later call of that copy, since it may have kept the numbers.

A `Noise` is a subclass of NumPy's `Generator`. Each of its methods first looks which task is running, and takes a new bit generator from the seed, the step and the block if that task has not used it yet.
The block of `apply` is empty. In Dask code it is the number of the analyst's layer and the position of the chunk, which the trace fixes, so it is the same in every pipeline and every leg.

## What else was weighed

All of these were rejected on paper.

| Option | Why not |
|---|---|
| Seed the copy's generators before each call, as the study proposed. | It misses a generator that the function makes, one in a state, and one in a module that the workers import. Each would have repeated its numbers silently. |
| Set only the bit generator's state. | `spawn` and SciPy's quasi-random samplers use its seed sequence, so all blocks would have had the same children. |
| Give noise to elementwise functions, by the tile's values. | Two analyses that read other slices get other tiles, which was 5738. It is refused on the call's line. |
| Give each call its own numbers for a given seed too. | Nothing names a call across restarts and edits, so the numbers would not be repeatable. |
| Choose a missing seed when the generator is made. | A recipe's two trial runs would differ, and its states would be refused. Two calls that share it would also get the same noise, where 0.7.0 gave them independent noise. So each call's copy chooses one. |
| Let `noise()` without a seed work inside a function. | Every copy would need a random number of its own, and the readers of a stream compare their programs. It fails with the way out. |

## Cost

Every program that drew from a captured generator needs an edit of one line, and its numbers change. One `apply` with a seed no longer gets the seed's own sequence, unless the generator is its `state=`.
