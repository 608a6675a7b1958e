# The engine is told its beat

It supersedes the rules of [which outputs are steps](engine-steps.md).

## The problem

A rank knows only its own run's iterations. Release 0.7.0 guessed from those which outputs were regular: it held up to four, let them vote, and had the campaign remember the beat and 32 irregular outputs.
Bugs 5142, 5143, 5507, 5711 and 5712 each refined that guess. It stayed wrong (5721), because 37, 41, 42, 45, 48 fits three beats. A tester's random chains had a wrong sum in 9 of 120.

## Options

| Option | Result |
|---|---|
| The ranks ask the campaign for the beat | Not built. They put steps before a recipe has read its directory, and without any cluster. A first run has nobody to ask. |
| Only the multiples of `Interval` are regular | Not built. WarpX's `35::10` could then not be used at all. |
| **`FirstOutput` names the beat** | Built. A prototype passed 41 of the 42 stories of stops, signals, pauses and rollbacks. The other changes its beat at a restart, and passes once each run has its own value. |

The prototype published nothing for a code whose `FirstOutput` was missing. So two irregular outputs in a row, one `Interval` apart, now raise with the value to set.
Steps keep their numbers, so saved states fit. `tests/unit/samples/beat-states-6` is a directory of 0.7.0 with the keys `extras` and `beat`, of which only a last irregular output still counts.

A restart's first output may be a step that the states hold already. It is taken for that only if the saved step has exactly its time, and no state from before it would serve as well.

## What went wrong on the way

The story 5, 15, 25, then 25, 27, 30, then 30, 35 started afresh, as it had in 0.7.0, where its cause was not found. It was no matter of the beat.
The second run repeats step 3, so its recipe begins at step 4, and the engine marks step 3 as a checkpoint. That made the resumed state the second run's own, although a restart at step 4 follows the first run.
A mark at a job's very first step now leaves the state with the run that made it.

The new rule for a restart's parent then broke plain chains. After 25, 35, 37 and then 37, 45, 48, both runs seemed to have a checkpoint before step 6, since the first had put 37 as step 5.
So the engine now says that such a last step is irregular (`Clock.irregular_step`), and its run ends before it.

At first, the outputs on the beat before `FirstOutput` were regular too. That [broke the chains of codes that count from each restart](bugs/6323-output-before-the-first-is-regular.md).

## What is left

- Two signals for a checkpoint, exactly one `Interval` apart and with no regular output between them, raise the error too. That takes a pause in the outputs.
- A code with a missing `FirstOutput` whose outputs are further apart than `Interval` gets no error, and only the lines on standard error.
- A code that restores its time with fewer digits has not exactly the saved time. Its recipe then goes on from an earlier checkpoint, and says which steps it leaves out.
- A restart that writes step N again, while a checkpoint lies just before N too, counts as a rollback. If it stops before step N + 1, the next restart has two possible parents, and needs `forget`.
- Of 48 random chains of four short runs, 46 had the sum of an unbroken run. The other two were that case, and started afresh with the reason.
- This was run with PyPI's ADIOS2 and openPMD's calls, and not again with WarpX.
