# 3603: The status blames a worker that has taken over a slow one's ranks

State: fixed. Harm: promise. Found by [the newcomer's test](../a-newcomers-test.md).

## How it showed

In four blind trials, the status' headline never named the true job and worker. The slow worker had lost its ranks before the tester's first look, at 10 s. The status then said `healthy`, or named a worker that had become full with those ranks.

## Cause

The diagnosis went by present measurements alone, and a worker without ranks has none that stand out.

## Fix

The placement says which workers have been relieved, and the status and the dashboard now name those. The headline names one if most others are full. For a busy link, it names the largest reader among the analyses that are behind.
