# 9104: A peek at ten particles crashes the scheduler and two stand-ins

State: fixed. Harm: stops. Found by the tester of clients and connectors, a model.

## How it showed

Two jobs and a stream read particles, and the top job had an `apply`. A peek ended three schedulers in turn with a `RecursionError`.

## Cause

To word a refusal, `Reservations._sufficient_limit` called itself with the limit that the last plan needed, until one sufficed. The rooms for particles grow with the limit. Where they took about all of it ([9105](9105-rooms-for-particles-exceed-the-worker.md)), the search never ended, or took hundreds of rounds.

## Fix

The search is a loop with doubling strides, followed by a bisection. It ends at 1 PB, and the refusal then says that no limit would do. The rooms now fit, so the peek is answered.

## Test

The two tests of refusals in `tests/unit/scheduler/test_particle_rooms.py`.

## Cost

None known. A search makes about 70 plans at most, and one or two if nothing grows with the limit.
