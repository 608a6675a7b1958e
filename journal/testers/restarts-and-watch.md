# Restarts, after the fixes of 5322 to 5671

The tester `restarts`, a model, tried 6a84db3d, and compared it with f548b603 and b4ebbfcf. It found 5711 to 5721.
5713 to 5716 are needless resets that neither old commit has, and all came with the fixes of 5322 to 5324. 5717 is one that b4ebbfcf lacks. 5718 came with the fix of 5642.

## What held on real processes

- Nine random campaigns began on an old commit and ended on the new one. They had rollbacks, forgotten first steps, four kinds of clock and a new comment in each job. All sums were right. One started afresh at a step without a state, as it should.
- Four adoptions after empty rollbacks gave all rows and the whole state, with the option left in the script (5643). The original cases of 5561, 5643 and 5644 pass.
- In ten stops the recorder's exit code was right. They had pauses, replacements, a leg, a cancelled namesake and another job (5645).
- `watch` took up a new alert after 35 runs, and just before a cancel. It also followed a replacement. Tables passed over a run that lacked their analysis.
- 32 clocks that go back were compared with a run that never stopped, and 27 agreed (5671). Two differed at a redistribution, and three after a run whose last steps had all been behind. Those look like the open rest of 4213, but were not looked into.
- 56 of 70 random chains through the engine had the right sum. The others led to 5711, 5712 and 5721. Not all were reduced. Some have two irregular outputs an interval apart, which passes for a new beat, and some repeat an output that was never written.

## Resets that the manual allows

- A simulation with adaptive time steps and no marks starts over, after a longer try. Its first restart then starts afresh, and the later ones go on. Both old commits resume. That is the stated cost of 5323, but it is a plain story.
- 12,000 random stories were passed through `lineage` alone, on all three commits. None followed a wrong run where f548b603 had not. Three did where b4ebbfcf started afresh, and were not looked into.
- In those stories, f548b603 often resumed production whole after a trial or an empty rollback, if its time step had changed. The new code starts afresh, or leaves a gap. That is the cost of 5561, whose entry names only the trial.

## Leads

- If an alert is firing as a run ends, and a rollback fires at its first step, `--on-alert` does not run again. That was seen once.
- In `lineage` alone, a run that forgot `first_step` twice made a much later restart start afresh, on all three commits. The time step differed from job to job, so its pace may have fitted by chance.

## Not tried

Faults during a restart, several ranks, large states, and edits beyond a comment were not tried. 5562 had only the stories in `lineage`.
