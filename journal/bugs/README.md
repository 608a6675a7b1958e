# Bugs

One file for each bug, named `NUMBER-name.md`. Numbers below 800 were known in 0.5.0, and later finds count from 801.
[The index](INDEX.md) lists them all, and `python journal/bugs/index.py` writes it. The open ones are also in the [known issues](../../README.md#known-issues). Every tester is a model, and is named after the part that it tested.

| Numbers | Kind |
|---|---|
| 1xx | The cluster loses accepted data, or stops. |
| 2xx | An analysis gives a wrong answer. |
| 3xx | A campaign loses or mixes states and rows. |
| 4xx | A job, an input or the environment brings the cluster down. |
| 5xx | An analysis holds up the simulation, or a higher priority. |
| 6xx | The client, the commands or the dashboard mislead. |
| 7xx | The checks hide faults. |
| 41xx to 48xx | Known in `b4ebbfcf`: redistribution, states, the disk, memory, the cluster, answers, connectors and files, in that order. |
| 5xxx | Found after `b4ebbfcf`. |
| 60xx | Known in 0.7.0. |
| 61xx to 7xxx | Found after 0.7.0. |
| 8xxx | Known in 0.8.0. |
| From 9000 | Found after 0.8.0. |

The harms, worst first, are **lost** (confirmed data), **hole** (security), **wrong** (an answer), **untold** (an alert or a stop), **stops** (a crash or hang) and **promise** (any other).
An entry has this form. Bugs of one cause share the account of their design.

```markdown
# 101: A returned worker drops the last copy

State: fixed. Harm: lost. Found by the record tester.

## How it showed
## Cause
## Fix
## Test
## Cost
## What did not work
```

A bug's state is `fixed`, `partly fixed` or `open`. A bug that still shows is not fixed, even if the manual admits it or no fix seems possible.
Such a bug has a test that is expected to fail, or its entry says why it has none.
A report is `intended` if the behaviour keeps every promise, and somebody other than its author has agreed that it is right.
