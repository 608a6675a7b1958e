# The rewritten manual, read afresh

The reader is a model that wrote none of the manual. It checked [the rewrite](../readable-manual.md) in three ways: as a new user who had not seen the source, against the text of `8e2ccdb5`, and against the source's constants.
It found no loss and no wrong value, one example that misled, one wrong figure, and one small bug, [7450](../bugs/7450-plan-passes-static-arrays-that-the-bridge-refuses.md), which is fixed.

## As a new user

All of this ran on local clusters on four cores, and worked at the first try:

- The tutorial as it stands, with a recipe under `--keep` through a restart from step 30. The series had steps 0 to 69.
- The C fragment on two MPI ranks, with an alert, `--notify` and a capture. The alert gave the planted cell, and the saved capture had steps 9 to 13.
- The converged flux with its stop, in a pool of two members. They stopped at steps 131 and 1,299. At 100 steps a second on shared cores, 25 and 67 of those were skipped.
- A stream with an exact lag, and `plan` with arrays and with a directory.

| Where | What misled | Now |
|---|---|---|
| Scans | `isel(step=-1)` gave NaN for every member but the longest, and members that stop on convergence always differ. The test had members of one length. | The example takes each member's last `ok` step, and the test's members differ. |
| Turbulence | The velocity was divided by π, which is right only for the test's four angles. | It names the spacing. |
| Turbulence | The page's "recipes" are not what `submit` calls a recipe. | It says where the lines go. |
| Commands, scans | With `--keep` the command was said to stay, but in a pool it returns. | Both pages say so. |
| Streams | "One result for each step", but a stream that joined a run began at step 4. | It says where it begins. |
| Campaigns | Nothing said how to open a recorded capture. | It names `open_capture`. |
| Analyses | Nothing said what an average does with a skipped step. | It bridges it. |

Three messages are odd but harmless, and are unchanged. A recorder says that it is "waiting for a run" after the close, while it saves a capture. A lone rank can wait for "the other ranks".
The refusal of `packed()` after a list of indices does not mention the list, so the manual has to.

## Against the old text

The guides and the reference were read beside their old text. The architecture page was not compared. These facts stood nowhere, and no error would tell a user, so they are back:

- Captures beyond `--keep-captures` are not saved.
- When a time that goes back restarts an average, the lags, windows and other states go on.
- A PCA's `thin` and `components` do not reset its state.
- On a new cluster, another job of a recipe's name replaces that recipe.
- Workers never import from their current folder.
- Steps are promised at least two ahead, however long they take.
- A window is `warmup` between its hops, and a time coordinate of plain integers counts as the steps' numbers.

These cases are left out or cut short, and each was provoked. Its message names the cause, and nearly always a way out.

| Part | Cases |
|---|---|
| Your own functions | A global generator or `noise` in `map`, `noise` in an elementwise function, a write through a Dask slice, a state that shares memory, and a false `elementwise=True`. |
| Expressions | Two lists around a slice, a masked array, a static array as a percentile's weights, a derivative of a hopping window, a sliced scan, a `groupby` maximum beyond 2^53, a DataArray against a rolled axis, and 301 operations in a row. |
| Built-in analyses | A sketch of something other than a POD, descending `components`, and a derivative at a stray time. |
| Ranks and streams | A name of 1,001 characters, a lower `step`, fixed coordinates under a shift, and readers with different arrays. |
| Campaigns | A second recorder, a restart with two candidates, an unseeded number in a recipe, and adopting a state that is not there. |

The dropped cases of the ADIOS2 engine, of `replay` and of damaged files were not provoked.

## Against the source

The reference's limits, timeouts, shares and format numbers agree with the named constants. Figures that are measurements, such as compile times and the sizes of states, were not measured again.

One sentence was wrong. It said that any block of over 1 MB allows three sums of float64. By `plan`, those cost 137% of the copy at 1 MB, 112% at 2 MB, 99% at 4 MB and 90% at 17 MB.
One weighted sum of float32 costs 110% at 1 MB and 82% at 2 MB. At 17 MB an alert on one of three moments added nothing, and one on the whole field made it 150%. The manual has the 145% of [the large run](../where-the-time-goes.md).

An idle stand-in had 63 MiB resident, as the manual says, and 35 MiB of that was its own. The plan allows it 32 MiB.

## Length

The pages had 33,718 words before, and 33,717 after. The aim of 33,000 is missed: what is still said twice is a promise or a warning, which a reader needs in both places.
