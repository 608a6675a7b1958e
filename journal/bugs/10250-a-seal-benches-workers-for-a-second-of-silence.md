# 10250: Any seal benches the workers that have been silent for a second

State: fixed. Harm: stops. Found in the scheduler's log of a run with 4,096 ranks and 256 workers. It is the cause of the false evictions in 8704, and a relative of those in 8701.

## How it showed

A rack of new workers joined, and 14 sound workers were benched as cut off. Eleven of them went in seals that had ended for another reason. Three went in a seal for a silence between two other machines.
Three epochs also ended for a silence about a second after their start, and two of those seals benched nobody.

## Cause

This comes from the log and from reading. A silence of 1.5 s ends an epoch. The seal then takes any silence of 1 s for a cut, so that one epoch deals with all the links of one fault. It did so in every seal, and for every machine.
Just after an install, some of thousands of new dials and probes take that long.

A silence also outlasts its epoch, so that frequent epochs cannot hide a cut. The scheduler goes on counting it until the worker takes it back, which a worker cannot do while it installs.

## Fix

A shorter silence counts only at a machine that is one end of a long one. And no silence between workers ends an epoch that is younger than the timeout. A seal still counts the whole silence.

The first version looked for the long silence in the reports alone. The scheduler's count can be a tick ahead of the worker's, so a real cut then benched nobody. It now remembers the cuts that ended the epoch.

## Test

`test_a_short_silence_moves_work_only_beside_a_long_one_at_the_same_machine` and the test before it, in `tests/unit/scheduler/test_membership.py`.
The next run at full width had this change and those of [the batches](../batches.md). It benched only the workers of one new machine, which had 40% of its time stolen.

## Cost

A cut that began under 1.5 s before an unrelated seal takes an epoch of its own.
