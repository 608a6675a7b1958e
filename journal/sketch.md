# The POD of a whole field, without state of its size

The full POD keeps 31 times the field. For one Halden worker's 16 pieces it took 12 to 16 CPU s a step, sent 2.4 fields to a second
worker, skipped 14 of 35 steps, and asked for 91 GB. Any design at full resolution must send each snapshot to a second worker, on links that
are already full. Variances and scores need only inner products, so the method had to change.

A first probe folded each piece, with NumPy's random signs, into 131,072 buckets of its own: 1.1 CPU s, 0.05 fields, 0.19% and 0.75°. Its
state could not survive another decomposition, and with 64 kB pieces it would be 16 times the field. Before it, these had been worse: one
global sketch (252 MB a step into one worker), subsampling (misses lines and points), float32 sums (1.8% noise on a large mean), and bases
of 8 bits or bfloat16 (34° and more).

The sections up to [A smaller sketch](#a-smaller-sketch-that-measures-its-error) describe the first version, as of `e9c3403`. That section and the next have what has changed since.

## Which elements share a bucket

Only the last of these was built. The figures of the others are worked out, not measured.

| Scheme | Why not |
|---|---|
| A bucket for each small block of cells | Hardly any traffic, but a blob of 1,000 cells has 8 buckets, and a variance 50% off. |
| Tiles that are stretches of the C order | A cube of Halden meets 229 tiles, and has fewer elements in each than it has buckets. |
| Cubic tiles of a fixed size | Halden would have 5,860. A slab meets 324 of them, and its sums are 170 MB for a piece of 48. |
| Cubic tiles, whose number grows as the root of the field's size, up to 64 | Chosen. A slab of Halden meets 16. |

Accuracy needs a number of buckets, and not a share of the field. With 64 tiles a spread mode's variance has a deviation of 0.07%, which is
below the truncation's error on all but the steepest spectra. A mode within one tile has 0.55%, whatever the field's size.

The fold must be quick in both C and Fortran order. If a bucket's number rose by one along both the first and the last axis, diagonal
neighbours would collide. So the buckets are a square of 256 x 256, the first axis moves along one side and the last along the other, and
Fortran order folds into the transposed square. One hash serves a patch of 256 x 256 cells: two cyclic shifts, and signs that are a product of
the row's and the column's. Cells of one patch never collide, and other pairs do with a chance of 1 in 65,536. The price is a heavy tail for
very small modes: two stretches of a line share a row of buckets once in 256 times, and then cost about 6%.

The hash is SplitMix64's output function, written out in `fold.h`. A test has the definition in NumPy, and another pins a digest.

## The loop

CPU seconds to fold 768 MB from shared memory, on a busy machine. Reading it once takes 0.04 s.

| Pieces | Fetching 4 kB ahead | Fetching whole lines ahead (b6cb484) | And a tight loop over lines (3ddb7a7) |
|---|---|---|---|
| Slabs, runs of 288 | 0.24 | 0.16 | 0.16 |
| Pencils in Fortran order, runs of 144 | 0.49 | 0.24 to 0.30 | 0.26 |
| Slabs across the fastest axis, runs of 36 | 0.31 | 0.30 | 0.25 |
| Runs of 8 | 0.45 | 0.45 to 0.53 | 0.37 |

One piece alone took 5.5 ms, so I expected 0.09 s a step, and a profile of the executor showed 0.44. A tile holds only a stretch of each
line, so fetching a fixed distance ahead brought in other tiles' data. With no fetching ahead the pencils took 0.62 s.

A short last axis, such as a vector's components, stayed slow. These are CPU seconds for 768 MB of whole float32 arrays in C order, again on a busy machine:

| Shape | At first | A loop for short lines | And long axes outermost |
|---|---|---|---|
| (N, 8) | 0.50 | 0.15 | 0.21, by the same code |
| (N, 3) | 0.34 | 0.21 | 0.34, by the same code |
| (160, 160, 160, 3) | 1.1 | 0.76 | 0.19 |
| (2000, 2000, 3) | 0.37 | 0.70 | 0.14 |
| (3, N, 3) | 0.88 | 0.75 | 1.06, by the same code |

The rows that ran the same code twice show the noise. The short loop alone cannot help three axes or more, where each line of three elements has a hash and a random
bucket of its own. So the fold takes the first and the last axis that are longer than 16, and the short ones go between them. The short loop serves fields with one long axis.

On a cluster of three workers, with receiving, a step took these CPU seconds. The second row's host was busy, except in its first run, so it cannot show the tight loop's gain.
Short runs miss the target of 1.0.

| | Squares | Slabs | Slabs across the fastest axis | Pencils in Fortran order | Blocks |
|---|---|---|---|---|---|
| b6cb484 | 0.65 | 0.83 | 1.02 | 1.02 | 0.89 |
| 05f09a1 | 0.67 | 1.0 | 1.2 | 1.21 | 0.9 |

Over 15 such runs and their like, with new seeds, the worst variance was 0.16 to 0.4% off, and the worst angle under 1°, except for one of 3.5°.
That run's amplitudes were not kept, but a model explains it. The benchmark's amplitudes fall only as 1/i, and 34 random samples often leave two variances close together.
With the fold's errors as normal noise on the modes' inner products, 3,000 such runs had a median angle of 0.53°. It was over 2° in 3.3% of them, and over 3.4° in 1.2%.
Every run over 2° had two variances within 7% of each other.

## Getting the sums together

The program does not know the workers, only that consecutive ranks mostly share one. Sums therefore merge in pairs by rank, and each tile
ends at a rank that the golden ratio picks. The compiler's usual merge of 16 at the first rank would put all of a slab's 16 tiles on one worker.
That placement is why the fold is a field of the compiler, and not Dask code. Pieces that are smaller than their sums share one task.

At Halden's count the POD compiles in 0.6 to 1.0 s, to 1.4 to 1.7 MB. By the program, the busiest worker receives 17 MB a step for slabs, 11 for
pencils and 10 for cubes, beside 768 MB of pieces. For pencils, one worker at first got 2,964 small values a step, since the joins of the published
points all chose the first of their ranks. Spreading the joins made that 825.

A step's buckets are 4 MB for a field of 256 MB, however small the pieces, where the probe's would be 4 GB. The state holds 301 bytes a bucket, which is 62% of that field,
15% of one of 8 GB, and 0.6% of Halden's. With 4,096 pieces of 64 kB on three workers, a step took 4.7 CPU s and 0.2 fields of traffic,
which counts the ranks' own messages too. That misses the 0.1 of large pieces.

I first read 0.09 fields for large pieces, and looked for the waste in the merges, which were only 15 to 21 MB. The benchmark was counting the last step,
which the ranks' `close` has copied to a second worker.

## `error`

The fold's share is the deviation, the root of 2 x (the sum of the tiles' squared shares of the mode) / 65,536, times the root of 2 ln(2n), about the
largest of n normal errors. The probe's factor of 3 would overstate by more than five times in a fifth of all runs with two components. Working the shares
out from every bucket took 0.1 s a step, as much as the fold, so they come from every 31st.

It was within five times the truth in 72 of 72 trials with spread, block and plane modes. In all 48 with lines and blobs of 12³ cells it was over five times
too high, since those had few collisions or none. I kept it: it is the right deviation, and it errs on the safe side.

Those 48 trials had only two places. At 1,000 random places in the cube, a mode's squared length was off by this much:

| Mode | No error at all | Root mean square | Over 2.5% | Worst |
|---|---|---|---|---|
| 4³ cells | 99.7% | 0.43% | 0.3% | 12% |
| 12³ cells | 66% | 0.47% | 0.7% | 4.0% |
| 30³ cells | never | 0.51% | never | 2.2% |
| A line along the first or the last axis | 99.2% | 0.12 to 0.15% | 0.1 to 0.2% | 2.9% |

A small mode is either exact or percents off, and its buckets do not show which. No one number is within five times both. That would take a second, independent fold.

Constant, plane-wave, separable, comb and sheet fields on seven shapes of one to six axes, most with lengths and periods that are powers of two, showed no resonance.
The worst of about 340 was 1.25% off, where the deviation is 0.39 to 0.55%.

## Other points after a restart

The published points are a second scan, whose arrays are optional: they are no part of the state's identity. When they change, the old steps' values there are
gone. Going on from zeros would give modes that are too short by the share of the steps that they missed. So the scan also carries the Gram matrix of the
coefficients that its own steps have in each row. Inverting that is a least-squares fit against the scores. The rows' scatters and the dropped variance give the
ridge, so it has no tuned constant.

The distance of the worst of 8 unit components from those of an unbroken run, after a change at step 300, as medians of 5 fields in a float64 model:

| Steps since | 3 | 10 | 30 | 100 | 300 |
|---|---|---|---|---|---|
| Amplitudes 0.7^i | 1.0 | 0.57 | 0.002 | 0.0001 | under 0.0001 |
| 1/i | 1.0 | 0.87 | 0.38 | 0.14 | 0.06 |
| 1/i, with `forget=0.99` | 1.0 | 0.83 | 0.35 | 0.08 | 0.02 |

Since early pictures are poor, the first result says so in its `reason`, and each value says in `n_mode_samples` how many steps they rest on. A sketch's signs follow from step to step, and not from
the largest published entry, or other points would change the scores. The exact method's memory of its signs is an optional array too, so its saved states still fit.

## `"auto"`

The method depends on what the whole job reads, which `incremental_pca` cannot see. So each field of its value stands for either method until the job is compiled,
and the full one is traced only if it is needed. A saved full state could have been folded instead of kept. That needs the weights, which may be a static array that
the resuming process lacks, and a pass over 31 times the field. Staying full needs one comparison of shapes, and changes no numbers.

At first that comparison was with the analysis' latest state, so a campaign that had once been full stayed full even for a new simulation. Now it is with the state that the run
is likeliest to go on from. A run from step 0 has none, and if it was a mistake, the restart after it still finds the full state.

## The demo's turbulence

After 300 steps, with each cell repeated 6 x 6 times so that cells share buckets, and two tiles:

| Field | Full: angle, variance, `error` | Sketch |
|---|---|---|
| Potential | 9.3°, 0.8%, 0.5% | 7.6°, 1.7%, 1.7% |
| Density | 16°, 1.1%, 2.0% | 13°, 1.3%, 2.0% |

Both methods have large angles here, so those come from the truncation. At its own size of 128 x 128 the field fits one patch, and the sketch gave the full method's errors.

## Beside 0.4.0

One run of each, in turn on an idle 32-core Zen 3, with `python -m benchmarks.pod --side 13856 --ranks 16 --period 5 --steps 26 --workers 3 --processes 8`.
Both passed the check against the batch PCA. The run is short, which flatters the full method: its memory was still growing, and it was over 20 s behind at worst.

| | 0.4.0 (cf99cc8), full | 0.5.0 (f2b3740), sketch |
|---|---|---|
| `--memory-limit` | 200 GB, to keep it out of the way | 8 GB |
| CPU s a step | 11.5 | 0.97 |
| Traffic between workers, in fields | 2.45 | 0.05 |
| Steps skipped | 1 of 26 | 0 of 26 |
| Largest worker | 30 GB | 1.1 GB |
| Delay: median, worst | 12 s, 22 s | 0.25 s, 0.38 s |
| Worst variance, and angle | 3e-8, 0.003° | 0.19%, 0.45° |

## A smaller sketch that measures its error

The first version had three misses: a state of 62% of a 256 MB field, an `error` that was far too high for small modes, and a slow fold for short runs.

### The state

| Change | Bytes for each sum | Sums for 256 MB | State |
|---|---|---|---|
| At first | 301 | 524,288 | 158 MB |
| The basis in the bits that float32 data gets | 225 | | |
| A batch of 7 steps in place of 17 | 145 | | |
| Tiles that double at five times the size | 145 | 294,912 | 43 MB, of which 35 are held on average |

The basis had float64's bits only because the sums are float64, but the fold's own errors are a hundred times those of 16 bits. The long batch saves traffic
that a sketch hardly has. The fewer tiles are a real price: on the 768 MB cube, the worst variance of a spread field went from about 0.28% to 0.32%, and `error` from 0.38% to 0.44%.
Snapshots in float32 would have saved 28 bytes more, but need an origin against a large static background, and fail for float64 fields beyond float32's range. We did not build that.

### `error`

A second, independent fold would double the state or halve the accuracy. But it need not have buckets of its own. Each element now goes to two sums of one bucket,
with independent signs, and both count towards every inner product. That is as accurate as a fold with twice the buckets, so the square shrank from 256 to 192.
If an element is alone in its bucket, the two squares are equal. If several meet, the difference of the squares has the distribution of their error. So the
variance of a mode's error is the sum of those squared differences, and it is zero where the mode is exact. It needs every bucket, since a sample misses small overlaps, and took 8 ms a tile in a profile.

That left two faults (`a2190a7`). A line along a middle axis has one or two collisions, which the two sums either both hide or both show, so `error` was within a factor of five in
only 49% of its places. And a smooth mode in a block of 12³ was once 5.9% off. So 192 patches that lie behind each other now share one random shift, and each adds a point of a
lattice, whose points are at least 13 apart (`59c3576`). A search gave the step (35, 91), which also keeps the first few points furthest apart.

These are the errors of the squared lengths of four random modes at each of 1,000 places. The lattice gives neighbouring places the same luck, so its figures are over 1,000 random shapes.

| Mode | Exact: random shifts, lattice | Over 2.5% off | Worst | `error` within five times |
|---|---|---|---|---|
| 4³ cells | 99%, 100% | 0.5%, never | 10%, 0 | 100%, 100% |
| 12³ cells | 40%, 97% | 0.13%, 0.03% | 3.2%, 3.9% | 96%, 99.6% |
| 30³ cells | never, 1% | never, never | 1.9%, 1.6% | 99%, 98% |
| A line along a middle axis | 18%, 100% | 0.05%, never | 2.6%, 0 | 49%, 100% |
| A line along the first or the last axis | 98 to 99%, 97 to 98% | 0.2 to 0.4%, 0.6 to 0.8% | 6.8%, 6.7% | 99%, 100% |

On the cube of 577³ itself the lattice is unlucky with the last row: 11% of its lines collide, and 3% are over 2.5% off. `error` showed them. Putting all patches on
one lattice would make those lines exact too, but then a comb with a period of 4,096 in a flat field would fall into nine buckets.

### The loop

The fold now takes blocks of 16 rows of one patch, in the order of memory. A block has one hash, and its loops all have the same length, so their branches are predicted.
A field with one long axis runs along that axis, whatever its stride, which replaced the loops for short lines. Milliseconds for 48 MB, in turn on a busy Zen 5:

| Piece | One sum, line by line | Two sums, in blocks |
|---|---|---|
| A square, and a block | 3.8, 4.2 | 6.1, 6.8 |
| One axis | 3.6 | 9.6 |
| A slab, and one across the fastest axis | 8.0, 14.1 | 9.7, 11.0 |
| A pencil in Fortran order | 10.8 | 9.8 |
| Runs of 8, and of 14 | 35, 22 | 25, 27 |
| (N, 3), (N, 3, 3), (3, N, 3) | 13, 51, 44 | 10.5, 11.5, 10.5 |

So the second sum costs long runs 0.04 to 0.1 s a step, which the smaller state has to give back. Signs held as float64 were no faster. In turn with the first version on a machine with a load of 30 to 45, a step on a
cluster took 0.93 CPU s against 1.16 for slabs across the fastest axis, and 0.87 against 0.94 for Fortran pencils. Later runs of the new one took 0.6 to 0.73 s, so the machine moves these more than the change does.

With 4,096 pieces of 64 kB, a step took 5.5 CPU s against 6.7. I had taken that for the sketch's cost, but its tasks are only 0.35 s of it, and were 0.45 s before the tiles' overlaps were cached.
The rest is spent outside the tasks, on taking in 4,096 pieces.

### A fault that fewer bits brought out

With the 16-bit basis, modes at newly published points came out as noise. A weak direction is a sum of steps that nearly cancel. Points that have missed some
of those steps have only a part of the sum, which is as long as any row. Scaled by the direction's tiny length, it set the unit that a feature's rows share, and the others were rounded away.
The first version had this fault too: with amplitudes of 0.5^i, it failed the test that allows 3%. Such points now store all their rows on the scale of the longest.

## One sum for each element, and lines that never collide

The version above (`59c3576`) had two prices. The main job's long runs took half as long again to fold, and 0.7% of the modes on a line were over 2.5% off.

### Two sums are one, rotated

Half the sum of a bucket's two sums holds the elements whose two signs agree, and half their difference holds the others. So the same sketch results if each element goes
to just one of two sums. The difference of the squares becomes twice the product of the sums, which still shows the error. One store for each element is then enough, provided that
the choice of the sum is constant over a run. Milliseconds for 48 MB, the best of 40 in turn on a busy Zen 5:

| The loop | 256 x 216 x 216 | 3,464 x 3,464 | Runs of 36 | One axis |
|---|---|---|---|---|
| Two sums | 6.2 | 5.7 | 8.5 | 9.2 |
| Two sums, fetching four blocks ahead | 5.9 | 5.5 | 8.6 | 7.9 |
| One sum, fetching one block ahead | 5.6 | 5.2 | 7.6 | 9.1 |
| One sum, four blocks ahead, the choice changing where a run wraps | 4.1 | 3.8 | 6.0 | 6.5 |
| The same, with a choice for each 48 x 48 buckets | 4.7 | 4.6 | 7.6 | 7.0 |
| **For each 32 x 32** | 5.0 | 4.6 | 7.5 | 7.1 |
| For each 16 x 16 | 7.9 | 7.4 | 9.6 | 9.8 |

Neither change helps alone, so the first trial with one sum nearly made me give it up. Two sums are bound by the second-level cache, and a short fetch by memory's delay.
The first version took 4.3, 3.6, 13 and 3.5 ms.

The fastest row failed. Two patches wrap at the same bucket, so both change their sum there. Their overlap was then all in one sum, where it is an error that nothing shows, or all in two.
For a strip of 100 x 300 cells in a plane, `error` was over five times too low in 10% of the places. With squares of 48 that fell to 1.3%, and with 32 to 0.3%. An overlap
within one square is still all or nothing: for 80 x 80 cells in a plane, `error` is too low in 7% of the places, at true errors of up to 1.4%. A choice for each element had no such cases. That is the price of the speed.

### Shifts

Cells on a line along the last axis can meet only if two of its patches have the same shift along the first. So that shift now moves by a fixed step from one such patch to the next, while the other
stays random. A comb in a flat field is therefore still spread over all columns, which was the objection to one lattice. Along the middle axes, each layer of 192 patches takes another coset of the lattice, from a random point on.
A search over lines up to 12 x 12 cells thick gave the step 59.

These are the squared lengths of one mode at 400 places in random shapes. Half of the modes were constant, and half noise.

| Mode | Exact: `e9c3403`, now | Worst error |
|---|---|---|
| A line along the first or the last axis | 99%, 100% | 2.2%, 0 |
| A line along a middle axis | 27%, 100% | 2.0%, 0 |
| Lines of 2 x 2 to 3 x 3 cells | 2 to 76%, 99.5 to 100% | 2.4%, 1.0% |
| 4³ cells | 99%, 100% | 15%, 0 |
| 12³ cells | 62%, 97% | 2.8%, 4.6% |
| 30 x 30 cells in a plane | 99%, 100% | 8.0%, 0 |
| 100 x 300 cells in a plane | 17%, 2% | 13%, 1.3% |
| 3,000 cells of a flat field | 76%, 99.5% | 2.8%, 1.1% |

Of all these places one was over 2.5% off, a block of 12³ that lay across patches.

### The fewer tiles stay

At the main job's size there are 64 tiles either way, and each has an eighth more sums than at first. At 768 MB the worst variance of a spread field was 0.47%, for a target of 1%.
