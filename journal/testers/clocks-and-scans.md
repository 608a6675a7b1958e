# Chains, after the fixes of 5713 to 5717, 4213 and 5671

The tester `chains`, a model, tried e4eb1954, and compared it with f548b603 and b4ebbfcf. It found 5801 to 5806.
5806 is a wrong `ok` that both old commits have too. 5801 and 5805 came with the fix of 4213, and 5803 is what is left of 5715. Neither old commit has those three. 5802 and 5804 are resets that only b4ebbfcf lacks.

## What held on real processes

- Directories of 0.4.0, 0.5.0, 0.6.0, b4ebbfcf and f548b603 opened with every value that their own release had read. Each had 15 analyses: averages, a partial state, a derivative, a lag, a window, two PCAs, own functions and two helpers. One helper used `import_on_workers` wherever that exists.
- Each was rolled back to a checkpoint and restarted twice, the second time on three ranks in place of two. The values equalled those of a run that never stopped. Only the lags of 0.4.0 warmed up again, as the manual says.
- Directories of the four releases that ended with a stray time went on with the old clock's whole average. With a new clock they began one or two steps late, and `since` said so.
- 18 stories with clocks that go back, each with five analyses, were compared with a run that never stopped. One gave 5801. The other differences were all the new clock's first step, as below.
- 14 restarts from a directory with a tentative state gave values that fit their `since`. They had other ranks, adoptions, a removed folder, a killed scheduler or worker, a forgotten first step, a rollback and gaps.
- A tentative state also came through `save` and `resume`, two replacements, a failover with a lost worker, and a killed cluster. Workers retired after one.
- In three random clocks of 260 steps, with redistributions and five replacements each, all 516 `ok` averages passed a check against the trapezoidal rule from their `since`.
- The stories of 5671 and 5717 pass.

## In the pure functions alone

20,000 random stories were compared across the three commits. The 12,000 of the tester `restarts` showed mostly the costs that it has named. 8,000 new ones, with scans and memory's limit, led to 5802 to 5804. Not all differences were reduced.
The fixes of 5713, 5714 and 5716 were tried only in this way.

## Smaller things

- `time_average(x[::2])` still begins with the new clock's second step after a plain restart, if it does not use the restart's first step. The README covers that, but the list in the manual and the entry of 4213 do not.
- So does any average at a second restart from that checkpoint, if the first had gone on with the old clock.
- A tentative state's folder looks like the checkpoint's own, `step-9-...`, while the true one is `step-8-...`. Adopting the former is accepted, and gives an average from the stray step. Its `reason` says that it starts afresh.
- After an empty run with a mistyped first step, a later `reason` offers to adopt a state that is older than the one in use, or the same.

## The leads of `restarts`

The clocks that differed at a redistribution look like the open rest of 4213: such a story gave the true average from the second step. The leads about `--on-alert` and a first step that is forgotten twice were not tried.

## Not tried

Large states, the engine, Slurm, sketched PCAs, and old directories that were killed during a save.
