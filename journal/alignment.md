# When two labelled arrays meet

## The problem

Only elementwise operators lined axes up by name. Every other function turned a `DataArray` into a NumPy array first, so
`np.average(x, ("lat", "lon"), weights)` put latitude's weights on longitude, with status `ok`. Coordinates were never compared.
A comparison with xarray on square grids showed it: on any other grid the shapes clash, and the mistake is loud.

## What we chose

`dispatch` turns each labelled constant into a static virtual array before any implementation sees it, so no implementation can lose
its labels. `graph/alignment.py` then has the one check: it takes a symbol for each axis, as einsum does. Broadcasting, joins, products
and `x.aligned` (weights, spacings, repeats) only differ in the symbols that they pass.

The test draws calls from the list of supported functions, and gives each the same labelled numbers in eight arrangements. All answers
must agree. It found a fault in the first version: `np.diff(x, axis=0, prepend=y)` took its axis' number in the order of `y`.

| Case | Options | Chosen |
|---|---|---|
| Different names | xarray makes an outer product. A program that pairs `x_face` with `x_centre` would silently get a far larger result. | Refuse. |
| The same names in another order | 0.4.0 refused. | Transpose, as xarray does. It is not ambiguous. |
| A `DataArray` with other coordinates | Refuse, or look it up. | Look it up if it has all that are needed. xarray's inner join would also shrink the field, which hides a mistake. |
| `x + np.flip(x)` | xarray gives `2 * x`, and NumPy the mirror sum. | Refuse. Either answer surprises somebody. This breaks a 0.4.0 program, and one of our own tests was such a program. |
| `x[:, 1:] - x[:, :-1]` | xarray gives zeros. | By position. |
| A rolled axis and a `DataArray` | xarray's `roll` leaves coordinates behind by default, and ours moves them. | Refuse. |

Coordinates alone cannot tell a stencil from a mistake: `x[:, ::2]` and `x[:, 1::2]` look just like two staggered grids. So an axis
remembers the whole axis that it was taken from. Comparing which *array* it came from would refuse `n[:, 1:] - phi[:, :-1]`, and refusing every
permutation would refuse `x[:, next_node] - x`. A list given to `sel` forgets its origin, since whoever writes coordinates means them.

`x * np.cos(x.coords["lat"])` needed more. Returning a `DataArray` would make xarray a dependency and break the promise of a NumPy array.
It is now a subclass that keeps one name through elementwise maths. Our first version pickled it as a plain array. Then a recipe that closed
over one would have gone by name in `evaluate` and by position on the cluster. Now only functions for the workers get plain copies.

## `sel`

Our own look-up had a tolerance of 1e-9 of the axis' extent, which is several cells on a logarithmic axis. pandas now does it. Ranks send
float32 coordinates as their shortest decimals, and the type is lost. We could have carried the type through declarations and recordings.
Instead a number is rounded to float32 if the axis has no more digits than that and the result is a coordinate. On a float64 axis of short
decimals this accepts `0.1 + 0.2` for `0.3`, which xarray does not. Leaving the rest to pandas also refused `sel(r=0.55)` on a `linspace` that
holds 0.5499999999999999, which 0.4.0 took, and nobody gains from that. So the tolerance is back, as a share of the cell. A slice's ends stay exact, since
there xarray gives an answer, and ours should be the same.

## An analyst's own functions

`apply`, `map` and `scan` cannot arrange their arguments: `np.add` wants the same order of axes, and `np.matmul` the opposite. Lining up by name would
also change the shapes that existing functions get. So they only refuse, and only where nothing else would: for two arrays with the same names and shape.

## Long lists of indices

Each run of a list was a box, and boxes were compared pair by pair: 4,000 indices took 6 s to submit, and 16,000 over a minute.
Sorting boxes into groups that cannot overlap removes that square, but not the rest: 10,000 probes on 8 ranks still take 3.3 s to submit and
10.8 s to the first result, and every box costs its rank a copy on each step.

A contract with lists of indices would be exact, but we feared that every user of boxes would need a second case. So until e9c3403, beyond 1,000 runs a
list was read as stretches, and the workers picked. The first version left out only the 256 widest gaps, which for a sparse list on a large mesh would read
most of the field. The second shared 32,768 gaps evenly among the pieces, which at 4,096 ranks is eight each. But a boundary lies on few ranks, which then sent
nearly all their data. The third left out every gap of 8 KiB, up to 131,072 wherever they lay. A box costs its rank about 5 µs in `put`: 1,250 probes took
6 ms, against 0.15 ms for the rank's whole 400 kB. So exact reads of a dense list would slow the simulation, and 8 KiB errs on the side of few bytes.

The probes' 10.8 s were mostly another square: each reader looked through all of a piece's parts, and compared them with the last step's.
With one index for each piece, the first step of 10,000 probes fell from 6.6 s to 0.8 s, and later ones from 1.3 s to 0.3 s. Writing and submitting them still takes 3 s.

| Indices, of | Ranks | Submit | Share read |
|---|---|---|---|
| 1,000 of 400,000, exact | 8 | 0.26 s | 0.3% |
| 16,000 of 400,000 | 8 | 0.05 s | nearly all |
| 1,000,000 of 8,000,000, sorted; shuffled; as a Python list | 8 | 0.3 s; 1.3 s; 2.1 s | all |

These are single runs on a busy machine, with evenly scattered indices, which is the worst case for the share.

For 4,096 ranks of 48 MB, in CPU time on a busy machine:

| Scattered indices | Compile | Read a step |
|---|---|---|
| 16,000, on a hundredth of the ranks | 1.3 s | 4.5 MB |
| 100,000, on all | 7.3 s | 2.5 MB |
| 1,000,000, on a thousandth | 0.1 s | 197 MB |
| 1,000,000, on all, which is past the limit | 10.2 s | 117 GB of 197 |

Stretches sent 3.2 MB for 128 kB of wanted elements, in a product whose contracts are meant to be exact. So from 2e1d8af a read can name a list for each axis.
The fear of a second case everywhere was mostly wrong, for two reasons.

- A listed read's box is the place that its elements would fill if they were pushed together. It has their number and lies in their block, so sizes, tiles,
  the memory plan and the executor's readers treat the list as they treat a narrower type: as one more thing that two reads must share to be joined.
  `put` does not change at all, since a move's NumPy index may as well hold an array.
- The compiler already asks each field for a region. A region's axis may now be a list, which passes through maths, lags, windows and work along other axes as a range does.
  We weighed rewriting each kind of field over a picked argument instead, and did not build it: that takes a method in eight classes, and loses shared work.

The parts of a piece travel on every step, so they name a list by its digest, and the indices travel once with the job. We use NumPy's indexing and not `np.take`,
which first copies a whole block that is in Fortran order or has ghost cells.

| Scattered indices | Ranks | Stretches | Lists |
|---|---|---|---|
| 16,000 of 400,000 | 8 | 0.05 s, 3.2 MB | 0.06 s, 128 kB |
| 1,000,000 of 8,000,000, sorted; shuffled; as a Python list | 8 | 0.3; 1.3; 2.1 s, 64 MB | 0.4; 0.7; 2.1 s, 8 MB |
| 100,000, on all ranks of 48 MB | 4,096 | 7.3 s, 2.5 MB | 0.6 s, 0.8 MB |
| 1,000,000, on all ranks of 48 MB | 4,096 | 10.2 s, 117 GB | 0.8 s, 8 MB |

Each cell has the time to submit, or for 4,096 ranks the CPU time to compile, and the bytes that leave the ranks on a step. They are single runs on a busy machine.
Picking 125,000 doubles cost a `put` about 1 ms of CPU. The last row's document takes 3.8 MB, and checking and sizing it costs the scheduler 0.45 s.

What remains: two different lists share no elements, and a list shares none with a box, so such elements are sent twice. A list after a gradient along its own axis
reads the stretch that it spans. A lag or window that is listed only afterwards, as in `x.window(4)[..., nodes]`, does not go with a checkpoint, since a saved chunk is a box.

## A clock that goes back

`time_average` failed while the time was behind, and went on when a reset clock had passed the old one. A failed step cannot change the
state, so the state could not remember the reset.

| Option | Why not |
|---|---|
| Begin afresh inside the scan | One wrong time would erase a campaign's average, and `since` would be untrue. |
| Go on, weighting each stretch by its own clock | A solver that rolls back would count an interval twice. |
| Look at `x.time.lag(1)` | It adds a lease and a warm-up to every average, and a reset then looks like any failed step. |
| Make that step `warmup` | A value must exist exactly when its gates say so, or a later scan saves a missing state. |

Our first answer (`c87bcbc`) gave the step no weight and marked the state, so that all later steps failed. That published a step as `ok` that it had
left out without a word, and one stray time ended a campaign's average for good, where it used to cost one step.

Our second (until e9c3403) kept the mark with the coordinator, which does see failed steps. The first time that lay behind failed. A second before the next
value made it drop the state, as after a loss, so `since` and `reason` were true with no further mechanism. All of the analysis starts
afresh, since one `since` could not describe two scans that began at different steps. We first cleared the mark whenever the state changed. But a window
before the average refills after each failed step, which changes the state, so the second failure never counted.

That average lacked the new clock's first two steps, although both were accepted. A stray and a new clock look the same until the next step, so something must hold both.

| Option | Verdict |
|---|---|
| Begin afresh at once if a run's first step is behind | A solver that writes time 0 before it has read its checkpoint would replace a campaign's average, and the jump back would outweigh everything. Not built. |
| A third field in the average's state | Every average would carry and copy it on every step, and saved states would change shape. Not built. |
| Run the step again from the initial state once it has failed | Only a new epoch can run a step twice. Not built. |
| Decide before the step runs, and keep its state as one more version | Chosen. |

The watermark already knew the state's latest time, and every worker gets the timestamp. So `clocks.py` picks the state that a step starts from: a step that is behind runs
from the initial state, and its state is kept beside the old one for one step. Checkpoints, saves and failovers go on seeing the old state alone. The price is that such an
analysis gets its state only once the timestamp has come, which its tasks need anyway.

The step is still published as `failed`, though the next value covers it. As `ok` it would be the average of one step, and for a stray time a flag that stays set
would be published as false, and might steer the simulation. A state of format 1 has no times, so the scan's own refusal tells the watermark, and one step is lost.
A new clock that passes the old one within one used step is still taken for a stray.

We first reserved nothing for the second state. With an average that just fitted two workers of 700 MB, a stray time raised a worker's peak from 557 to 696 MB.
Always reserving it would take half as much again for every average, which is 3 GB a worker for a whole field of the target run, to save one step at a rare event.
So only a small state keeps it, and has it reserved. "Small" is the test that already lets an analysis run several steps at once. A large state's new clock counts from its
second step, as it does when a restart falls between the two, and `since` says so. The same run then peaked at 576 MB.

## A test that failed once

One run of an old test failed, and no rerun did. Python's ranges of one element are equal whatever their strides, so a cache gave back
`range(15, 20, 5)` for `range(15, 16)`, and `reshape` used its end. Filling the cache with such ranges made it fail in 27 of 30 tries, on 0.4.0 too.
A plain `x.reshape(...)[:, ::2]` on pieces one row wide failed every time. A field now builds the region that it asked for, not an equal one.
