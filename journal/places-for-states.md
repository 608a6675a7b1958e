# Whose states does memory keep?

## The problem

A recipe's analysis reserves memory for five states beside its latest, or for one if they are large. Up to 0.7.0 the latest run always had two of the five.
The other three went to the earlier states that were "likeliest to be asked for". That ranking guessed which run had been a mistake, from lengths, times and names.
Each refinement moved the loss to another story: [5324](bugs/5324-mistaken-runs-push-a-state-out.md), 5714, 5715, 5803 and 5805. A large state was lost to a single run that forgot its `first_step`.

Bounded memory cannot keep every state. So the question is only who goes without, and whether they know it.

## Options

| Rule | Verdict |
|---|---|
| Rank the earlier states, as 0.7.0 did | Deleted. Five runs that count from 0 make the same calls, whichever is the true one. |
| Keep each line's last state, and skip the analyses of a newcomer that finds no place | Not built. A notebook's fifth repeat would get no results, and with large states its second. |
| Keep only each line's *last* marked checkpoint | Rejected on paper. Five lines would have a place, and not three. But a newcomer would silently take the checkpoint before the last, which is the one that a simulation needs if it was killed while writing. |
| **Every marked state stays, and the newcomer has what is left** | Chosen. |

## The rule

A *line* is a run with the runs of its name that it has gone on from. A line's new checkpoints take the places of its own older ones, and of no others.
That needed no notion of a head or a winner. Each line was pruned while it was the latest, so whatever it has left is what it is owed.

- A state that is saved or forgotten is owed nothing, so `--keep` never lacks a place for long.
- The scheduler works out the latest line's places on each turn (`Pipeline.checkpoint_places`). Fixing them at the run's start was our first plan.
  But a scan under `--keep` can start a member before the last one's states are saved, and `forget` would have had no effect on the run that was told to use it.
- With no place, the coordinator notes no checkpoint, and the first value says so. The run's latest state needs no place, so it can still be restarted from its very end, until another run adds a step.
- A line that has restarted holds the state that it restarted from. So a chain never loses its last place, however often it rolls back.
- A run that has added no step holds no state, and nothing is dropped for it.

## Runs that mark nothing

Their last states are owed nothing, and lie in the places that are free, the latest first. If they were owed a place, five repeats in a notebook would fill the memory for good, and every later run would carry a warning.
Oldest first would protect a true run from any number of mistakes, but three trials would then leave the real run with no protection from one.

Two kinds of state count as marked without `checkpoint=True`, since a restart has shown that there is a checkpoint: the one that a run has gone on from, and those that an orphan could adopt.

## Cost

The reservation is unchanged. Three named members that each mark two checkpoints fill the memory, where 0.7.0 kept the last checkpoint of four.
Each rollback without a directory leaves one abandoned state behind. After the fourth, the chain can go back only one checkpoint until those runs are forgotten.

## What did not work

We also deleted the rule that keeps a parent's checkpoint on disk when a restart's time does not fit its `first_step`. Under a tight `--keep-states`, the true state was then thinned out in four cases of
`test_a_wrong_first_step_does_not_thin_out_the_true_state`. That rule only keeps more, and takes no place from anybody, so it now lives in `campaign/retention.py`.

Places that follow the saves were not enough under `--keep`. Of five members with large states that ran back to back, two were told that they had no place, and one ended before the save of the member before it.
So a recorded job that would have no place now waits for that save, within the 30 s that a run's first step waits for any recipe.

The first version looked only at `Snapshot.is_checkpoint`. An analysis of `x[::10]` hears of a mark with its next step, so its state for a run's last checkpoint was not owed. Counting that state beside the line's two others gave a line three places. So the scheduler now lists it as a checkpoint (`unheard_marks`).

## The disk's rule

The rule above lost two states that a directory would have kept: an unmarked end ([8006](bugs/8006-a-forgotten-first-step-erases-the-state.md)), and a checkpoint after five rollbacks ([8007](bugs/8007-rollbacks-use-up-the-places.md)).
Memory and disk now ask one function which runs the simulation may return to, and memory owes a place only to the last checkpoints of those. If a simulation marks none, its end counts as one.
That reverses "Runs that mark nothing". Repeats in a notebook do fill the memory, but the run without a place is told, while the run that lost its end was not.

| Other rule | Why not |
|---|---|
| The furthest state comes first, even if the simulation marks | With one place, a killed run's end would push out the checkpoint that its restart needs. |
| Refuse the analyses of a run that finds no place | A notebook's second repeat would get no results, though nobody will restart from it. |
| An end is freed once another run from step 0 has come as far | A mistaken batch job is as long as the true one. |

A run's clock cannot show whether it marks, since each restart leaves a mark in its parent. So the scheduler notes that apart, in `Segment.has_marks`.
