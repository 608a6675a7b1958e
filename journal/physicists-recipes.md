# An independent attempt with physicists' recipes

## The question

Do [the copies](one-copy-for-each-call.md) and [the rule for states](observed-reads.md) give a wrong `ok` or a needless reset, on code that their authors did not think of?

## The method

A model that had written none of them made over 40 recipes with their helpers and inputs. They use SciPy, xarray, h5py, pandas, YAML, namelists, Numba, f2py, ctypes, scikit-learn, SymPy, Matplotlib, logs and an editable package.
Each went through a chain of up to four batch jobs under `tailrace submit --keep`, on a new cluster with other ranks, another `TMPDIR` and another job number. Another 18 chains began under 0.6.0.

The judge was plain Python. After each batch job it ran the present functions on all steps so far. An average had to equal NumPy's since its `since`, so a mixed state shows.
A reset counted as needless if the functions gave the same values as in the batch job before.

## What it found

Bugs [2501](bugs/2501-settings-loaded-by-path.md) to [2512](bugs/2512-text-attribute-of-a-data-array.md): nine mixed states, of which one came from a fix, two resets in ordinary chains, and one failure.
Three of the mixed states were right in 0.6.0. They show the price of the rule: equal inputs overrule a different digest, so an input that is not observed gives a wrong answer.
The earlier tests could not see that, since they edited the recipe in each batch job. A test of an input must change nothing else.

Parent runs held. Five members of a scan took turns on one cluster, told apart by names or only by their time steps, on 4, 3, 1 and 6 ranks. A sliced average, a sum over a lag and a PCA equalled NumPy in all 40 runs, and after `adopt`.

## What a start costs

These are the seconds from the start of `tailrace submit --keep` until `wait_for_analysis` returns. Both versions ran side by side, three times, on a busy machine with 32 cores. The table has the ranges.

| Recipe | Batch job | Version 0.6.0 | Now |
|---|---|---|---|
| Only NumPy | The first | 1.4 to 2.6 | 3.4 to 5.9 |
| | Unchanged | 1.8 to 2.1 | 3.3 to 4.5 |
| | After an edit | 1.7 to 2.1 | 2.8 to 4.6 |
| With xarray, SciPy, scikit-learn and Matplotlib | The first | 3.8 to 6.7 | 8.8 to 13.5 |
| | Unchanged | 3.9 to 5.7 | 5.7 to 7.4 |
| | After an edit | 3.9 to 4.7 | 10.1 to 14.6 |

## A check of the fixes

Another model then ran 17 new chains before the same judge, with one change for each batch job. The fixes held on what they had been made for, but their neighbours gave five more mixed states.
Three are fixed: [2621](bugs/2621-lstat-is-not-observed.md), [2622](bugs/2622-old-copy-hides-a-change.md) and [2623](bugs/2623-name-and-coordinate-units.md). The only needless reset came from an attribute of a DataArray that its function did not use.

## What is left

A state still goes on after a change to [an HDF5 input that is kept open for updating](bugs/2505-input-opened-for-updating.md), to [the machine code of a large package](bugs/2511-constant-of-a-large-package.md),
or to [a working folder whose name a step uses](bugs/2624-use-of-the-working-folders-name.md), and after [a module appears](bugs/2625-module-that-appears.md) that a step had looked for.

These resets follow from the rule, since only a guess could tell that the value does not matter. Each gives a `reason`.

- A function before the state reads `SLURM_JOB_ID`, if only to name its log.
- In a Jupyter kernel, a trial call fills a memo or an `lru_cache` between two submits.
- A cell is run with `%%time` and then without, or `autoreload` has patched a class and the kernel is then restarted.
