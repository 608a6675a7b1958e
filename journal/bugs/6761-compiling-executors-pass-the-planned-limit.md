# 6761: Executors that compile pass the planned limit

State: fixed. Harm: promise. Found by the engine tester.

## How it showed

This is the story of [4417](4417-many-analyses-pass-the-planned-limit.md), with 60 small analyses that need a kernel and one long lag. Once their engines were killed and they went on apart,
the workers stayed at 1,857 MB on the planned 1,710, while the status said 1,691. Seed 5 of `test_least_memory.py` passed its limit with two analyses.

## Cause

LLVM took 11 MB in the fork server, 66 MiB of its file in each process that compiled, and 5 MiB of copied pages in each executor. No plan counted any of that.

## Fix

One short-lived process for each worker compiles, and executors map its machine code. Idle buffers make way for a loan of scratch. See [translator.md](../translator.md).

## Test

`test_only_a_translator_loads_llvm_and_it_leaves_when_the_kernels_are_compiled`, and seed 5 of `test_random_jobs_keep_to_their_planned_limit_and_use_every_accepted_step`.

## Cost

`plan` names what it did. A worker's first kernel takes about 50 ms longer.
