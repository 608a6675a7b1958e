# The operator's tools, tested at e4abf3c4

The finds are 5061 to 5073. Each has a case that fails and a control that passes.

## Upgrades

About 230 analyses ran under an old release, and then under the newest code, first on the same ranks and then on others. They had lags, windows, scans, PCA and sketches, captures, helper modules and particles. Some had fields of 9 to 18 MB, and some 96 to 128 ranks. Most ran under all four releases. Particles ran under `b4ebbfcf` alone, and many ranks under that and 0.6.0. Every value was compared with a run that never stopped, and the new reader with the old one.

- `job.save` and `resume=` from a Python program ran 19 times across releases.
- Four campaigns went through the releases in turn.
- 14 restarts went back to an old release's checkpoint after a harmless edit.
- Each release recorded rollbacks, a forgotten `first_step`, a killed recorder and 27 odd kinds of value. All opened and were appended to.

Only 5067, 5068, 5069 and 5073 came of this. The other differences seem to be those of the releases themselves: the lags of 0.4.0 and a large lag of 0.5.0 warm up with a reason, a sketch of 0.5.0 keeps its own signs, and two results whose labels or shapes have changed go on as `#2`.

## Faults

- Nine batch jobs of 143 steps met 20 kills of the recorder, 19 full disks, 13 spells of disk errors, 4 replacements, 9 live copies and 146 live reads. No row, capture or state was wrong or missing.
- 353 random damages to a recording of format 4 gave no wrong value.
- 57 interrupts of `job.save` were each followed by a save that worked.
- A hung analysis' rows were filled in through a kill in 3 of 3 tries.
- These held: `cp -al` during a run, moving `states/` behind a link, removing `states/`, and restoring a backup before the recorder is run again.

## Earlier leads

- A `resume=` directory that is moved before the next step: true (5070).
- A backup never mends an older checkpoint: true (5063).
- Disk errors drop a capture: not seen with ENOSPC, EIO, ESTALE and EDQUOT. The lead's own three numbers were not tried.
- 0.4.0 is untested: it holds, but for 5068.
- A backup by `cp` while the recorder writes: it holds.

## Seen, with no case

- `job.save` raised a bare `FileNotFoundError` in 3 of 539 calls, when the recorder thinned a state that it was copying (client/saving.py, `_copy`).
- A shard of format 3 that is all zeros reads with no warning. The reference promises little for old formats.
- A capture with an axis called `z_shift`, in a run that shifts `z`, ended the recorder.
- `to_zarr(store, mode="a")` on one store makes `open_results` raise `KeyError('coordinates')` for the whole directory.
- A store that is a link to another file system ends every recorder with EXDEV. A store that is removed during a run ends it once.
- If `u` replaces a hung `u[::5]`, the steps that neither job asked for stay `missed`.
- After the whole directory is removed during a run, the lost rows say "its job had not begun", and `arrays.json` and `recipes/` are not written again.
- With `states.json` removed or emptied during a run, the recorder had not ended 60 s after the run. By the code it gives up at about that time.

## Not tried

Fields of over 18 MB, thinning at 100 checkpoints, recordings of over 1,024 rows, the dashboard of a damaged recording, another version of Python, and `plan` beyond four calls on old directories.
