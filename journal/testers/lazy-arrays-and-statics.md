# The tester `takeovers`: recent fixes of copies, the cluster and the engine

I tested commit 07964279 on real processes, and compared it with f548b603 and b4ebbfcf. For Pint, b4ebbfcf got a copy of that package on its path.

## Finds

There are nine, and all but 5787 are regressions against both commits.

- The fixes of 5628 and 5627 caused five: 5781 (a slice keeps changes made in place), 5782 (a Zarr array loses its name), 5785 (20 small operands cost a dict its transcript), 5786 (a Zarr operand's state does not resume) and 5789 (workers lock a closed netCDF file).
- The fix of 5632 caused 5783 (a second simulation gets the first one's mask) and 5784 (a false overlap aborts a simulation).
- The fix of 5402 caused 5788 (a default quantity is moved to another registry), and left 5787 (a constant loses its system of units).

## What held

Each of these ran once.

- 5731: eight ways to remember steps, in a shared call that draws, all gave Python's sums.
- Lazy arrays: netCDF, chunked netCDF and Zarr datasets with strings, dates, packed values and fancy indices gave Python's values. So did Zarr 2 arrays with no filter and with three others. Five kinds of changed weights reset just their own states at a restart. Thirty calls of 8 MB each were accepted. An unused variable with chunks of 154 MB did not stop a worker of 1 GB.
- Upgrades: 18 of 20 kinds of state from f548b603 resumed, and 14 of 16 from b4ebbfcf. The others are 5786.
- Pint: twelve forms with one registry were right.
- 5605: through eight changes of leader with redistributions, a reader had all 18 sums right, and eight idle `tcp://` clients found the scheduler.
- 5604: six deaths of a rank at a redistribution, three with a worker's or the scheduler's, each aborted the run in 5 s.
- 5609: 16 of 16 cancels gave the last step.
- 5718 to 5720 held with redistributions added, and 5734 with a worker's crash.
- 5736: in 24 combinations of units and ways to pass times, no time was wrong. Some were refused.

## Seen, and not filed

- 4613: `self._g = g - 1`, `self._g: float = g` and a tuple assignment in a setter still give the workers' value. The README's known issue covers that, but language.md now promises a refusal for "a number that you have given to a setter".
- 5607's stated cost: beside a recipe that takes 6 s to compile, a new one skipped 13 steps of a simulation that does not wait, against 1 on f548b603.
- 5736: an `MFDataset`'s variable is now refused if its times are in months, or differ in their origins. b4ebbfcf evaluated it with step numbers. The error names a way out.

## Not tried

Network cuts for 5604 and 5605, 5608, 5735, and 5732 or 5733 after a move. I tried no older lead.
