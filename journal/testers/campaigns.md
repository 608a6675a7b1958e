# The tester `campaigns`

It had about 25 minutes for the fixes of states, lineage and the recorder. The machine's load was near 90.

## Finds

- 5121 (wrong): a rollback that has closed is taken for a trial after one unrecorded batch job, and the blown-up state comes back in silence. It is new with the fix of 4218.
- 5122 (wrong): a sum of `u.lag(1) * w` takes the static `w` of the run or leg before. The last release has it too.
- 5123 (lost): the move of 5065 still loses captures, and the rows of analyses that have no later row.
- 5124 (wrong): 5001 remains for states of earlier releases, and no `reason` says so.

## What held

Eleven random campaigns ran on real processes, and a model in NumPy checked about 3,000 `ok` values of ten of them. They had restarts on one to three ranks, rollbacks, trials, gaps, redistributions with new static arrays, edits after a scan, and upgrades from all four old releases.
In several, the harness was at fault for some steps: it submitted too late, did not wait after a redistribution, or gave too little memory. Those steps prove nothing. The other wrong values were those of 5122 and 5124. Three campaigns ran with the mended harness, and showed only 5124.
No scan started afresh. No capture came twice for a condition that stayed true.

- A run of 150 steps had two replacements, a killed recorder and a killed worker. All 450 rows were `ok`, and each of two captures came once.
- A rollback whose recipe was refused, and one that had closed before its recorder came, were both followed, with the gap named. A trial that had closed before its recorder came did not displace production.
- Seven pairs of lags with static operands changed places under a `version`, with and without an upgrade. No sum showed exchanged pasts.

## Smaller things

- Under a `version`, turning `(u * w.map(f)).lag(1) - (u * w.map(h)).lag(1)` round leaves out one step, and says so. At the first restart after the upgrade, that also happens for `np.roll(w, 1)`, `w.mean()` and `w[list]`, although the old state has no static lags that could be exchanged.
- `submit --replace --keep` did not exit if it came as the run ended or after it. That looks like the known lead of a recorder that waits for another run. It stopped once the ranks waited for the recorder.
- A recipe of 22 analyses that ran on workers of 1 GB was refused as its own replacement, for 44 executors. It came as a run began or just after one had ended. That was not looked into.

## The changed fault tests

Both were read, not run. Both are as strict as before about values, and their seeds, faults and workloads are unchanged.

`tests/simulated/jobs/test_clocks.py` now remembers a step that is behind across a restart. Each step still has exactly one allowed outcome. The step that had to fail must now have an exact value, `since` and reason.

In `tests/simulated/campaign.py`, the new `day`, `compile_s` and `hung_hosts` change no time, id or random draw at their defaults. `_check_gaps` is a new check. A reason that begins with "the value lacks" now counts as no remark, so its value must be that of the whole state before.
Two slacks concern only the reason's text. A false remark after "the value lacks ...;" would pass, and `named_gaps(...) & asked` ignores a named step before `since`, or at or after the value's own.

## Not tried

The fixes of 3162, 4201, 4202, 4206, 4207, 4213 to 4215, 4221, 4222, 5068 and 5070, and the recorder's 4107, 4109, 4310, 5062, 5063 and 5066, got no test of their own. Their entries were read.
One lead: if a leg's end counts as known at a `redistribute`, a rollback that is killed before its next leg is saved may pass for a closed trial (protocol/state/parents.py, `too_short`).
