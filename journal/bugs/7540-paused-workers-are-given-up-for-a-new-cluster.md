# 7540: Paused workers' states are given up for a new cluster

State: a limit. Harm: loss. Found by the tester of the promises, a model, with `tests.promises.campaign --late-workers --seed 79305`. It is new since 0.7.0.

## How it showed

Between two runs, all four workers were paused for 20 s. Meanwhile the scheduler was killed and started again by hand, one new worker joined, and the next simulation came.
After 16 s the new scheduler gave the paused workers up. The states went back from step 429 to their last save, at step 5, and the results said so. No value was wrong for the steps that it named.
0.7.0 waited for the old workers, and lost nothing.

## Cause

That is the rule for [a cluster that has lost its power](../cluster-replacement.md): a new cluster in the same folder, to which a whole simulation has come, goes on from the disk and fences the old workers.
Nothing that the new cluster can see tells paused machines from dead ones. So two aims meet here: a day with nobody there, and never giving up confirmed data on silence.

## Options

None was built.

- Waiting for good brings back the stop that 6022 was about.
- A longer wait only moves the line.
- Fenced workers could save their states to the recipe's directory before they start again empty. An analyst could then `--adopt` them. That is the most promising, and is a new feature.

If the old workers may come back with unsaved states, start no new workers beside a new scheduler.

## Test

The long check above is unchanged, and still demands that nothing is lost. It fails for each seed that draws a new worker, an early run and a pause of over 16 s.
Narrowing its draws would only hide the case, and a judge that follows the fall back was not written.
