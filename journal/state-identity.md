# A state's identity, and what a restart keeps

The digests described here still serve. [Observed reads](observed-reads.md) has since replaced the guessing of files, variables and leftovers.

## The problem

Version 0.4.0 hashed the expressions behind a scan: each field's class name and private attributes, and the bytecode of the analyst's
functions. Restarts of real recipes showed that this fails both ways. An edited helper file, a changed Dask constant, and other
coordinates or units went on from the old state with the status `ok`. An unchanged recipe was refused if it used Numba, whose pickle
holds a random id, or if packages lay on `PYTHONPATH`, where Dask was taken for the analyst's own code. And renaming
`Reduction._widens` changed the digest of a time average, so no refactoring was safe.

## What to describe

Only the last of these was built. The others fell to arguments, so there are no figures for them.

| Option | Why not |
|---|---|
| `version=` alone, like Flink's `uid` | The default would be to mix definitions, or never to resume. It stays as the override. |
| A `describe()` on each field class | Some twenty classes would each freeze their present shape into a file format. Fields also know their chunk borders, which is why 0.4.0 traced each recipe a second time on one rank. |
| The recipe's text | A new threshold would reset the PCA beside it. |
| **The public calls** | Their names and arguments are promised to users anyway. A field needs nothing, and the second trace is gone. |

A decorator reports the outermost public call to an observer, which exists only while a recipe is compiled. The digest is made at
once. Keeping the arguments for later would be wrong: a recipe that fills one array anew for each analysis would have all of them
described by its last contents. An array that no marked call made is tied to its submission, so a forgotten mark costs a fresh start
and never a wrong number. A test lists the unmarked functions.

That alone was too early for two things which a call does not copy: a class, and a function that uses a variable which is set only
later. Of some sixty edits tried against the first version, those two went unseen, and so did a slotted dataclass' default, a value
of a helper module that is handed to another function, and an environment variable. Now the first two are digested again when the recipe has
returned. Files that a function opens stay unseen. Counting each file that its strings name would reset the state of any function that
appends to a log.

The price is that `x.sum(axis=1)` and `np.sum(x, 1)` differ. That errs on the safe side.

## Source text

The worker that compiles a recipe has only its pickle, so the client sends a digest of each function's syntax tree beside it. A
file may have been edited since Python read it, so the text counts only if it compiles to the very code object. That check needs two
tries, since a notebook compiles each statement alone, and Python compiles `math.sin(x)` differently when it sees `import math`.
Since [6440](bugs/6440-comment-added-while-the-program-runs.md), the code may lie on other lines.

Numba pickles its functions with a pickler of its own, where a hook in ours would not see them. So the client finds the functions by the
same walk that makes the digests.

A library is whatever a package manager's `RECORD` lists, or lies in `site-packages`. Treating a package with a `direct_url.json` as
the analyst's own was considered, to catch `pip install .` of an edited helper. But Spack and conda build everything that way.

## Partial states

`time_average(phi)[:, :2]` carries only some chunks. Cut for other ranks, those gain zeros, and the new state looked complete: a
constant 10 read 1.36 once the slice was widened. Storing the valid region would need the elements that an analysis really reads,
and the compiler knows only chunks. So such a state is marked as padded for good, and serves only the identical analysis.

## Lags and windows

A lag of one step used to be computed again from the leased pieces, which die with the run. In a recipe a small lag is now carried
as state. It must be all or nothing for an analysis: a scan's gate is itself a lag, and a gate that has its past beside a value that
lacks it would count a step that was never added. Each is saved as one NumPy record. That paid off at once, when the state of
a window became a list of segments and no file changed.

## Which run does a restart follow?

A run that forgot `first_step` and passed the restart step used to win, since it was the latest to have come that far. Preferring
any run with a state at that step is not sound either. Once states are thinned out, the true parent may have lost its state there
while an abandoned run has not, and the restart would take up another simulation's average. So each run records its last two
checkpoints, and is passed over only if it is known to have none at the step.

The simulator's seed 321 then found one more case. After a mistaken run had been undone, a deep rollback to a step that both it and
the real run had marked followed the mistaken one. A rollback now stays within the history that later runs have confirmed.

That still left the ordinary case. With a checkpoint every 100 steps, a mistaken run marks one with the very number of the restart,
and its state won without a word. By step numbers it cannot be told from a run that was meant to start over, and preferring the older
run would then bring back a blown-up average. The simulation's time tells them apart: a mistaken run's clock goes on from the old
checkpoint. So each state carries the time of its first and last step. Merely being later is not enough, since someone who resets the
counter for a new phase has a later clock too. It must follow within a few time steps. Where the clock says nothing, as when `put` is
given no time, the later run wins and the first result says that there is doubt.

We looked again for a rule that needs no clock, and there is none. A run from 0 to 150, a second from 0 to 150 and a restart at 100 send the very same messages,
whether the second run forgot `first_step` or was meant to start over. Preferring the first run would give a wrong average to a user who has made no mistake, in order to
spare one who has. So the later run wins. The earlier one's saved states and recorded results stay in the directory, but a state that was only in memory makes way, since the room
for five checkpoints is all that a recipe reserves.

Seed 7053, one of about 600 more, gave a wrong number. A resumed run skipped its first steps and marked checkpoints among them. Its
state there was still the earlier run's, and was booked to that run. So the next restart followed the earlier run, and took up steps that
had been superseded. Such a checkpoint now belongs to the run that marked it.

## Our own names in an analyst's pickle

A scan's state may be any object, so 0.4.0 could save one that holds a `Block` or refers to `tailrace.scan`, and pickle stores the module that each lay in.
A list of moved modules would have to grow with every move. Instead, any public name is looked up in `tailrace` itself (`cb53c55`), and a sample from 0.4.0 has all 27.
An instance of `Capture` or `Client` is a handle on a cluster, and no state that could be resumed.

## A damaged file

It used to refuse the whole job, alerts included. The first remedy withdrew the job and compiled the recipe again, as is done when
the compiling worker is lost. A reader that had already found the first job then failed. Now the one lane loses its origin in place.

## Thinning

Beyond the room, the state goes whose neighbours are closest together. With 400 checkpoints and room for 10 or 100, the longest gap
stays under 2.5 times the mean. States of another line that the present run has superseded neither count nor go, or a forgotten
`first_step` would erase them. So a directory exceeds its room by what was there before a run counted from 0. A mistaken run's own states
make way first, once it has been undone.

## A hung analysis

The next run used to wait 30 s for an analysis that hung before its checkpoint, in case it was only slow. All other analyses of the recipe
waited too, and 41 accepted steps were left out of their states. Now nothing waits, and only the hung one has a gap.

## Checks

The campaign simulator now edits its recipe, saves with the production code into real files, and rolls back to any saved
checkpoint. Of seeds 0 to 7, it finds a planted bug in this many:

| Planted bug | Seeds |
|---|---|
| Any state serves any definition | 7 |
| A partial state serves any analysis | 5 |
| Lags start cold | 8 |
| The directory keeps only two checkpoints | 3 |

Modelling `reason` in it showed one gap before any seed ran: a lane that was replaced before its first value lost its remark. The
remark now travels with the state.
