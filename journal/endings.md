# How a run has ended

## The problem

Version 0.6.0 had two endings, and so had to guess where it did not know. It guessed wrongly in both directions.
On Python 3.11, `sys.exit(main())` with status 1 showed as a clean close ([602](bugs/602-aborted-is-empty.md)). A clean close behind a cut of 20 s showed as an abort ([1903](bugs/1903-clean-close-behind-a-cut-is-aborted.md)).
To guess as well as it did, the bridge replaced `sys.exit` and `SystemExit.code` inside the user's simulation, or took a tool id of `sys.monitoring`.

## The options

| Option | Outcome |
|---|---|
| Watch harder for the exit status | Five ways were tried or weighed for 602. None sees every form on Python 3.11. |
| Keep `sys.monitoring` from 3.12 on, and say `unconfirmed` only on 3.11 | Rejected on paper. One script would end in two ways, by its Python. |
| Send the end marker through the scheduler too | Rejected on paper. It still misses a rank that reaches nobody. |
| A third ending, `unconfirmed` | Chosen. `bridge/exits.py` went from 109 lines to 31, and patches nothing. |

The price is that a Python script which simply runs off its end is now `unconfirmed`, where it was closed. Its steps are delivered as before.

## Details that mattered

- A reason in the run state stops every rank. So that of a rank which has merely exited is held back until no rank is putting. Otherwise a quick rank would cost a slow one its last step.
- A certain reason replaces an uncertain one. If one rank calls `sys.exit(1)` and the launcher kills the others, the run is `aborted`, and the reason names both.
- The ending is read from the reason's first words, and is no field of its own. The reason already travels in six structures, and the cluster treats both endings alike. A rank's own text comes after "rank N failed", so it cannot pass for those words.
