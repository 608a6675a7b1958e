# 133: Without the scheduler, only one admitted step is analysed

State: fixed. Harm: promise. Found by the record tester.

## How it showed

A running sum with 16 MB of state had four steps accepted when the scheduler crashed. One result came. With a small state all four did.

## Cause

An analysis may run only as many steps past its watermark as there is room for versions of its state, which is one for a large state.
The watermark moved only with the scheduler's run state, and so did the dropping of old versions.

## Fix

The root of the relay tree already has every commit, from the progress reports. Once it has lost the scheduler, it sends them down the tree itself (`Committed`).
Workers then start the next steps and drop the old states, so memory stays as planned. A root takes the scheduler for lost if the link closes, or if a commit has had no answer for 7.5 s.

The run state itself is left alone, so the next scheduler reads the steering values and results from where the last one stopped.
A save that comes just after the takeover now names the state that the analysis resumed from, as the older one may be gone.

## Test

`tests/simulated/recovery/test_takeover.py`, for a crash and a pause. It also bounds the versions of the state.

## Cost

A scheduler that is paused for over 7.5 s during a run now begins a new epoch when it wakes.

## What did not work

The first version gave a wrong sum. The task driver moved its window by the announced commit, but still chose the starting state by the run state.
If `Committed` overtook the coordinator's `NextState`, a step began from the state before last. A seeded test of peeks caught it before it landed.
The driver now reads every watermark through `View.cursor`, and the test above holds `NextState` back in one of its cases.

Two designs were rejected before they were written. Starting steps on the coordinator's `NextState` alone adds a version of the state for each step of the backlog.
Announcing commits while the scheduler's link is still open would drop a state that a slow scheduler is about to pin for a save.
