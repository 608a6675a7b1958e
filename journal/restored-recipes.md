# What may a recipe from the cluster before do?

## The problem

Batch jobs that share a contact file each begin with the recipe of the one before. That recipe served any run at once, and `tailrace submit --keep` went on with it if the file's text was the same.
So it outranked the batch job's own directory ([8401](bugs/8401-a-backup-is-filled-with-the-undone-run.md), 8402, 8410), options (8404, 9204) and Python (8408).

## Options

| Rule | Verdict |
|---|---|
| Have the command compare more: the directory, the adoptions, Python | Not enough. If the simulation comes first, the old recipe has already taken steps. |
| Have the old recipe wait some seconds for a submit | A guess, which a slow import defeats. |
| No restored recipe serves a new start | An alert that was submitted once would silently stop at the next batch job. |
| **One with a directory is dormant until somebody who knows it comes** | Chosen. |

## The rule

A restored recipe with a directory serves no run until one of three things wakes it: the ranks of the launch that it was serving, its recorder, or a submit of the very same.
It is then a job like any other. Any other submit of its name ends it at once, and inherits nothing unless it names the same directory. `tailrace status` says why it waits.

The command no longer judges a restored job. It always submits, and the scheduler compares the code's digest, the priority, the deadline, the directory and the adoptions.
If all are the same the job keeps its id, so its readers go on.

A living recorder wakes its job with no code of its own: the restored recipe names no recorder, so the recorder says again that it follows it.

## Cost

A recipe that was submitted once with `resume=`, or was saved with `job.save`, has to be submitted again for a new start on a new cluster.
A simulation that does not wait for the analysis skips the steps before the command comes, as it does with a new contact file.

## Wrong guesses

The scheduler first compared whole submits. Those also hold the definitions in the directory's rows, so the second batch job's never equalled the first's.
For a stop, every scheduler first wrote a file at its start, even without recipes. Nothing needs that file until there has been a recipe.
