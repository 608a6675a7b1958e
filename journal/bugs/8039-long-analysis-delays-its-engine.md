# 8039: A long built-in analysis delays its neighbours for its first two steps

State: open. Harm: promise. Found by [the tester of the engines](../testers/engines-and-the-scan.md), a model.

## How it showed

Its first step delayed light analyses of the same priority by up to 3.8 s.

## Cause

Built-in analyses of one priority [share an engine](../engines.md), and one leaves it only once it has been measured as long.

## Fix

None was tried. Guessing the long ones from a list was rejected with the design. An alert of a higher priority has another engine.

## Test

None. The delay is real CPU time, which the simulator lacks, and on real processes a test would have to time speed.

## A later look

Each pipeline gets a turn of 50 ms in every round, so the delay is that of single long tasks. Shedding a pipeline in the middle of its first step would not shorten it.
Only a first step in a process of its own would, and that brings a process for each job back ([6021](6021-many-small-jobs-delay-an-alert.md)). Neither was built.
