# What happens when the analysis allocation ends?

## The problem

A batch system sends SIGTERM to every process, and kills them some seconds later. The scheduler exits and a stand-in takes over, the workers stay for want of a successor, and the recorder used to exit.
So the cluster went on accepting steps whose states nobody would save ([6005](bugs/6005-sigterm-saves-nothing.md)).

## The options

None of those that lost was built.

| Option | Why, or why not |
|---|---|
| The recorder saves once, and exits. | Every step that is accepted between that save and the kill is still lost. |
| The recorder tells the cluster to stop. | A signal to the recorder alone must not stop the job. Jobs without a recorder would still accept steps just before the kill. |
| Take the open offers back. | An offer never changes, and a rank may have heard its verdict already. |
| The recorder waits for the open steps, and saves once. | Offers reach two steps ahead, which in a slow simulation is long after the kill. Nothing would then be saved. |
| **No offers while every worker retires, and a save whenever a state has moved.** | Both rest on facts, and need no timer. The last save before the kill has all that could be had. |

## The rule

The scheduler sets `RunState.is_retiring` while all of its workers want to leave, and clears it when another joins. The recorder's `Termination` follows the committed results and states, and stops following once nothing is open.
The recorder must know whether the workers have had the signal too, while the scheduler is just being replaced. It already probes the root worker, whose answer says whether that one is leaving.

A tester then found three gaps, and the rule now has these parts too. A recorder saves while all workers retire, even without a signal of its own ([6401](bugs/6401-recorder-outside-the-allocation-saves-nothing.md)).
A capture that can get no further step is saved as it is ([6402](bugs/6402-growing-capture-is-lost-at-the-time-limit.md)), under a name that says so, since new workers may still come ([10100](bugs/10100-a-capture-is-cut-short-for-good.md)). Checkpoints after the goals have settled cause no save ([6400](bugs/6400-sigterm-never-ends-a-busy-recorder.md)).

## The recorder no longer guesses

The first rule let the recorder leave if the root worker had not had the signal. A signal that came two seconds early looked just like one to the recorder alone, and 19 accepted steps were lost ([8002](bugs/8002-early-signal-to-the-recorder.md)).
Now it saves continuously from its signal on, and leaves only while no run is open or all workers retire. The root's flag is no longer read.

| Option that lost | Why |
|---|---|
| Wait some seconds for the workers' signal. | Any margin is too short for some site. |
| Stay even while no run is open. | An idle recorder could then never be ended by SIGTERM. And idle workers leave at once, so it would have nobody to learn the end from. |

## What remains

- A run that begins after a signalled recorder has left has no recorder, as after Ctrl-C.
- A kill that comes before the open steps are done loses those from the state. The next run names the gap.
- Retiring all workers before a new one has joined used to skip nothing. No loss comes before no skips.
