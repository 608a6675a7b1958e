# 2964: A new job can start two steps late beside a solver that holds the GIL

State: open. Harm: promise. Found by a story of the simulator.

## How it showed

With a step every 5 s, a job began at step 17 where 15 was due. That happened for 1 of 16 seeds. Later changes moved the timing, and the same 16 now pass, but nothing was done about the cause.
The job only starts later.

## Cause

The invitation was made just as the first rank put that step, and a rank that holds the GIL then missed its turn to vote. The next one was refused too. `Newcomers.next_in_line` looks twice as far ahead after each refusal.

## Test

`test_a_job_comes_is_replaced_and_goes_promptly_and_costs_an_alert_nothing` in `tests/simulated/jobs/test_offers.py` keeps its bound, and so may fail again.
Submitting at 15 moments within one step, on one seed, did not force them either: each job began four steps later, which is just within the bound.

`test_a_job_starts_promptly_though_a_rank_that_holds_the_gil_misses_one_turn` beside it forces a missed turn, by holding one rank's messages up for 50 ms at one put. The job then starts two steps late.
It is a strict expected failure. The order of the ranks' puts is drawn, but the job started late with each of 12 seeds.
