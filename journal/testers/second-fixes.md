# The tester `launches`, on the fixes for waiting ranks, libraries' settings, Pint and folders

I read 46e0d5ce, da10b4b0, d89b64ce, 7a933309, 1156a089 and fec3b529, and ran real clusters at f30d491d and b4ebbfcf. The finds are 5541 to 5548. Their causes come from reading. All but 5545 and 5548 work in b4ebbfcf.

## What held

Each of these ran once.

- Eight named simulations of 24 to 38 ranks started together at workers with 256 files. Each redistributed, and the scheduler and a worker were killed. All eight were served, and the last value of each of the 16 legs was unmixed.
- On a disk with no inodes, a retiring worker held up neither the next run nor its next leg, in four runs. Workers then left after `stop`, after a signal to all with or without a joiner, and once there was room.
- A rank was paused as its run formed, the run was given up, and another simulation ran. The first then got a run again.
- Three jobs that load slowly were submitted, each just before a worker was killed. All started, and a running sum was right in 227 of 227 steps.
- Five of six ways to set a precision in a recipe kept their states over a restart. The sixth is 5547. Three of three kept them over a redistribution.
- Two functions that use MetPy gave the script's values.
- The cases of 5445 (unnamed), 5470 and 5471 pass.

## Not filed

A Pint constant in `dB/m` gets a recipe refused with Pint's own error, as in b4ebbfcf.

## Not tried

- A rank whose clock is ahead may let a spliced run go on.
- Loading a result that holds a Pint quantity may replace the client's application registry.
- `_is_untouched_memo` calls a cached property's function again in the analyst's process, with any side effects.
- Pint's display format may reset a state, since `str(unit)` counts. I got no verdict on states with Pint constants across the upgrade.
- For 1156a089 and 5470 I only read the changes and ran the cases above. I did not go through the earlier testers' leads.
