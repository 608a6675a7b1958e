# Programs as templates

## The problem

Version 0.6.0 made a Python object for every task, pickled each rank's tasks, and listed each rank's reads in the job's document.
For 65,536 ranks the main job (a derivative's maximum, an exact PCA, an alert and a sketched POD) took 45 s and 1.7 GB to compile, and every worker kept
231 MB of it. A campaign pays that at each restart. Tasks also followed the grid of all blocks' edges, so one alert on 1,024 staggered blocks had
285,824 cells, and took 29 s.

## The options

| Option | What spoke for it | Why it was or was not taken |
|---|---|---|
| Mend the hot spots | One quadratic pass, which finds the ends of trees, took 18 of the 45 s. | About 25 s would be left, spread over every line that touches a task. |
| Ship the expression, and let each worker lower the cells near its ranks | A prototype compiled five single reductions in 0.006 to 0.43 s. | A worker must also know who reads its values, so each field would need an inverse. The contract, the plan of memory and the place of state need every rank's figures before any worker starts, which would be a second lowering. The prototype left all of those out. It was not built further. |
| Lower all regions of a field in one call, with NumPy | One lowering, exact figures, and the same tasks as before. | Taken. Its price is that the compiler's time still grows with the ranks, at NumPy's speed. |

## The design

`Field.build` gets all the regions that are wanted, and adds one template for them. A task is a number: its row in the graph's arrays.

The idea that made the port short is to keep regions axis by axis, each axis as a short list of different extents and a code for each region.
A grid of 64 x 32 x 32 ranks has 128 different extents. So the old logic for one axis (halos, strides, lists of indices) still runs in plain Python, 128 times in
place of 65,536. The same structure is the hole in a template's details, which an executor fills in for its own tasks.

- **Pages.** A program is cut into at most 64 pages of neighbouring ranks. Up to 64 ranks each has its own page, as before. A page costs the compiler some
  time for each template, however few tasks it has, which is why there is not one for each worker. The price is that a worker gets a 64th of a large constant or of
  an analyst's Dask graph, even in a cluster of 4,096. An executor loads its share of one pipeline at 65,536 ranks in 5 to 9 ms.
- **Compression.** The tables keep the step from each number to the next. The sizes of uneven blocks were what would not compress. Those of values that stay in
  their partition only end a batch of tasks, so they keep two binary digits. The main job's document took 1.22 MB with five digits and zlib, 1.01 MB with two, and 0.50 MB with Zstandard.
- **The built-in analyses** were Dask code, which lists each task. They are now written with three kinds of field (`graph/blockwise`). An analyst's Dask graph goes
  into the same templates, one for each depth of the graph, with a formula for each task.
- **The contract.** NumPy settles a rank whose reads include their own hull or tile it. Tiling is tested by a sum of hashed weights. Other ranks go one by one, as before.
- **Kinds of rank.** After the port, the main job still took 15 s under the profiler. Three quarters of that went into working out what ranks send, for 16,926 different shapes of
  block, and the scheduler did the same. Beyond 32 kinds, ranks now count as alike if their reads differ by a stretch, and sizes are scaled by each rank's own reads.
  That left one kind, and 0.5 s. It is exact unless thinned or very small reads partly overlap.

## Staggered blocks

The simple cure is an even grid whose cells are joined from the ranks' pieces. It would move a large part of each step between workers, and lose the ranks'
summaries. So a field may instead have `blocks`, and is then asked for any regions. Elementwise maths, reductions, windows, alerts, time averages and the exact and sketched PCA
work block by block. A reduction over some axes merges partial results that cover different parts of the answer (`Patchwork`). Only Dask code and the full POD take the even grid.
Up to 1,024 cells, or two for each block, the grid of all edges stays, since it moves nothing.

## Results

The first table has three runs on an idle 32-core AMD EPYC virtual machine. `python -m benchmarks.scale --parts events --ranks 65536` measures its first three rows.
The old figures for 65,536 ranks are earlier measurements of 0.6.0. The last two rows are from `benchmarks.live --pin --shape S`, run in turn with the commit before templates.

| | Before | Templates | Goal |
|---|---|---|---|
| Compiling the main job for 65,536 ranks, CPU s | 45 | 0.72 to 0.81 | 1 |
| Ten such jobs | 412 | 7.0 to 7.8 | 5, missed |
| What a worker keeps of one, MB | 231 | 1.63 | 2 |
| `tailrace plan` for 65,536 ranks, s | 57 | 8.2 to 8.7 | Seconds |
| The workers' CPU for a step of 64 ranks, ms | 199 to 211 | 190 to 206 | No more |
| The median delay of that step's results, ms | 40.6 to 41.4 | 36.8 to 40.1 | No more |

What is left is spread out: a third goes into writing the pages, and a sixth each into lowering and the contract.

The other figures are CPU seconds on a busy machine, where the same compile took from 0.52 to 1.75 s, so they are rough.

| On uneven blocks | 0.6.0 | Templates |
|---|---|---|
| The main job, 1,024 ranks | 0.91 | 0.24 |
| The main job, 64 ranks | 0.19 | 0.22 |
| A time average, 65,536 ranks | 31 | 0.6 to 1.1 |
| A Laplacian of six rolls, 65,536 ranks | 54 | 3.4 |
| A spectrum across ranks, 65,536 ranks | 139 on even blocks, with 11.6 GB | 5.2, with 1.2 GB |
| An analyst's Dask code, 1,024 ranks | 0.55 | 0.56 |

| With templates | Lined up | Staggered |
|---|---|---|
| An alert, 1,024 ranks (29 s on staggered blocks in 0.6.0) | 0.028 | 0.035 |
| An alert on two differently cut arrays, 1,024 ranks | 0.064 | 0.076 |
| An alert, 65,536 ranks | 0.13 to 0.18 | 0.39 to 0.62 |
| The main job, 65,536 ranks | 0.94 | 2.7 |
| A mean over two of three axes, 65,536 ranks | 0.16 | 1.8 |

We also counted the runners' function calls for eight analyses on 64 ranks. A stencil makes 0.5% more than before, six make
up to 6% fewer, and the exact PCA makes 40% fewer.

Fifteen analyses, from a mean to the full POD and a Dask scan, ran on 256 ranks and 16 runners in 0.6.0 and in this design. All results were the same to the bit.
Fourteen sent the same number of messages, and the full POD sent 282 in place of 420.

## What got worse, and wrong guesses

- **The code grew.** We expected templates to make passes needless. None went: placing tasks, the contract and scratch all had to be written again for arrays, which is
  longer. With staggered blocks and the packed tables, the source gained about 2,050 lines.
- **A template costs more than a task did.** 5,000 probed points are 10,000 templates of one task each, and compile in 5 s in place of 2 s.
- **The hashed weights were first drawn by an edge's position** among the edges at hand, so reads and their hull got different weights. Every test passed, because such
  ranks went the slow way. Only a profile of a spectrum showed it (28 s in place of 5 s at 65,536 ranks, on a busy machine).
- **Chunks that match by their place in C order** were wrong for a POD whose feature axes are transposed. An existing test caught it.
- Running the language's whole suite with every decomposition declared staggered found one more bug: a shortcut for blocks that line up cut by cells, and not by blocks.
- A stencil on staggered blocks joins a copy of the block for each shift, where on a grid it joins one slab at a time. It compiles four times slower than on a grid.
- A peek that borrows a state still compares the two programs task by task, and a capture's document still lists each partition's size.

## Staggered blocks, again

A `Varying` calls a function once for each distinct value. A grid has a few dozen ranges on an axis, but staggered blocks have tens of thousands, and their pairs more.
These are CPU seconds for the Laplacian on 16,384 staggered blocks, on a busy machine, where aligned blocks took 0.5 to 0.7.

| Step | Seconds |
|---|---|
| Before | 6.2 |
| Overlaps, places in a join and the search for near blocks work on arrays of starts, steps and lengths (`Ranges`). Only an axis with index lists goes through Python. | 3.0 |
| A read's spans stay an array in the template and in its pages (`IntegerTuples`). | 2.6 to 3.0 |
| Pages are slices of arrays that are sorted once, and a value that all tasks share is no `Varying`. | 2.2 |

Such a stencil has twice the tasks, so the factor cannot fall below two.

The main job gained far less than we had reckoned. We expected a third from not weighing ranks whose reads include their hull, from numbering sorted rows without a sort, and from the sorted pages.
Side by side on one core it gained about a tenth. `reads_of` fell from 22% of the samples to 12%, but the process now has three times the page faults, probably because its largest freed block is smaller and the allocator therefore trims sooner.
The job's document grew from 0.50 to 0.67 MB, although its pages did not: they now compress worse together.
Fewer pages would save about a seventh, and were rejected on paper, since every worker would then fetch a larger part of a large program.

## A third pass

Ten jobs took 5.9 to 7.5 s, against a goal of 5. Staggered blocks took 3.6 times as long as aligned ones for a stencil, and 4.6 times for a profile, against a goal of 3.
These are CPU seconds for 65,536 ranks on a busy machine, where equal runs differ by a third. So they show only large gains.

| Change | Job | Before | After |
|---|---|---|---|
| A template is divided among all pages at once. Numbers are sorted with their rows in the low bits, and not by `argsort`. | Main | 0.5 to 0.9 | No visible gain |
| Reads that lie inside another of the same rank never enter the contract's table. Pages sort only the values that leave a partition. | Main, with the row above | 0.55 to 0.97 | 0.42 to 0.65 |
| | Aligned stencil | 1.2 | 0.5 |
| A reduction of staggered blocks to at most 64 KiB takes one tree, so that no block is cut ([3481](bugs/3481-a-mean-for-each-staggered-block.md)). | Profile, staggered over aligned | 5.1 | 2.0 |
| The extents of staggered blocks stay in an array (`RangeRows`). | Stencil, staggered over aligned | 4.2 | 3.6 |
| Near blocks are searched for 2,048 regions at a time, whose pairs stay in the cache. | The same | 3.6 | 2.1 |

On a quiet machine, ten jobs now take 5.01 and 4.73 s, and the two factors are 2.5 to 2.6 and 1.6. The main job's profile is as flat as before.

- **A gain made a goal harder.** Dropping covered reads helped aligned stencils most, so their factor first rose from 3.9 to over 4.
- **The batches first gained nothing,** because each still looked up the cells of all regions. Only a second profile showed that.
- **Finding a region's task with NumPy made 3,000 probed points 70% slower.** With a bucket for each region (`TasksByRegion`), they are still about a fifth slower than with the old dict.
- The last two tables of reads that were opened are remembered. That saves the benchmark's equal jobs about 2%, which jobs with different reads would not gain.
- A mean whose result is over 64 KiB, and cuts the blocks along two axes, still takes about six times as long on 4,096 staggered blocks, and six times the tasks.
- A short list of indices, as in `x[..., [1, 5, 6]]`, is still joined rank by rank, which takes 3.7 s.

We also ran 733 tests of the language with every decomposition declared staggered. Only two failed, both on a stencil's scratch, which is known to be larger there.
