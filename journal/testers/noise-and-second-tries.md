# The tester `functions`

I tested afd68c94, and compared it with b4ebbfcf and f548b603. For the latter I ran its Python source with today's environment and native modules.

## Finds

Each repeated, and its control passes.

| Number | Harm | What goes wrong | Worked on both older commits |
|---|---|---|---|
| 5731 | wrong | A function that draws and remembers its steps counts one twice, if it feeds two pipelines. | Yes |
| 5732 | wrong | Probes that are picked once with a seed differ between analyses, and change at a move. | Yes |
| 5733 | stops | A solver with a seeded first guess and a warm start fails on its second array. | Yes |
| 5734 | lost | After a corrected put, the last step is lost if another rank is over 30 s behind. | Yes |
| 5735 | wrong | A truncated file of an `MFDataset` is read as data. | No |
| 5736 | wrong | A variable of an `MFDataset` gets step numbers for its times. | No |
| 5737 | stops | `map` refuses `np.nan_to_num(a / b, 0)`. | Yes |
| 5738 | wrong | A slice of noisy blocks has other noise than the whole, if their arrays lie on different ranks. | No |

5731 to 5733 have one root: the rule for generators tests a function by calling it again, and takes a changed answer for stored noise. They need no fault.
I think that a function which remembers its steps is more common than one which stores noise, so the fixes of 5522 and 5523 may now do more harm than those bugs did.

## What held

- The 17 earlier cases of 5522, 5523, 5464, 5541 to 5548, 5424, 5502, 5622, 5623, 5625 and 5626 passed, once each.
- Four runs had three ranks and 60 steps, with about 40% of puts tried twice and two redistributions. The scheduler or a worker was killed or paused. No step was mixed or lost, no noise repeated, and analyses of one noisy array agreed.
- Six more runs with second tries were right: near a redistribution, under a time slice, and on every step.
- Noise agreed between analyses with `concurrent=`, lags, windows, transforms, `random.Random`, `RandomState` and `spawn`. A generator in a scan's state kept its sequence. `evaluate` gave the cluster's numbers for three recipes.
- Of 15 ways to ask about a folder, six rightly kept their state and nine rightly began afresh. A trap of `decimal` reached the workers.
- Of 87 functions for `map`, two differed from NumPy, as they did before: a float32 array becomes float64 after `out=` or `+=`. Besides 5737, one is newly refused, which uses `np.diag(a)` after a masked write to `a`. That is fair.
- An earlier exit handler made 11 calls on its closed bridge, with statuses 0 and 3. Nothing crashed or hung, and the totals and endings were right.
- With 128 bridges in a process, the longest of 7,680 puts took 50 ms. So none was late enough to reach the new sleep of 2584.

## A second opinion on 5501 and 5624

I agree with the decision. xarray keeps no history from which the range's truth could be known, so any rule guesses. The answer is now that of the analyst's own `np.nanmean`, and b4ebbfcf ignored the range too.

I would call the cases superseded, not wrong. They tested what the manual said at that time, so this withdraws a promise, though one that no release made.
Step 5 asks for a test as strict in their place. Both entries say "Test: None", and the two cases could stay with xarray's answer as the expected one.

"As xarray shows it" also says too much. netCDF's default fill value is still masked in xarray's arrays. For a packed int16 whose lowest value is -32767, xarray's `nanmean` is 1 and `evaluate`'s is 1.5. The manual states this, but valid-ranges.md does not.

## Seen once, and not filed

- If only rank 0 has a real clock and the others pass 0, its second try at step 0 now aborts the run. That worked on f548b603. An upgrade step asks for a rising time on every rank.
- In an earlier exit handler, `tailrace_fail` returns 0, but the run has already ended `closed`.
- An `MFDataset` whose later file is packed, and whose first has plain integers, is refused. b4ebbfcf read its variable.
- The README of afd68c94 still lists 5424, 5464, 5501, 5502, 5522 and 5523.

## Not tried

For 5541 to 5548 I only reran their cases. I tried no network faults, Fortran or ADIOS2. A search of LEADS.md for a few words of my part found nothing, and I did not read it whole or follow up the earlier reports' leads.
