# 9105: The third priority that reads particles is refused on any worker

State: partly fixed. Harm: stops. Found by the tester of clients and connectors, a model.

## How it showed

Three jobs of three priorities read ten particles a step, on idle workers of 64 GB. The top job had an `apply`. The third was refused, since a worker "would need" 13 million terabytes.

## Cause

Each priority's room was a fixed share of the limit. With several readers in a priority it costs one and a half times that, so the rooms came to nearly all of the memory for data. But below a job with its own code, data has only 65% of a worker. So no limit sufficed.

The cost also varied. The plan halved the rooms in the order of the jobs' ids, which are random, while the workers halve them by priority. So the surcharge for several readers fell on a room of a random size, and could be too small. And a standby of several workers reserved up to half a room more.

## Fix

One function, `particle_rooms.at_limit`, gives each room's size and cost to both the plan and the workers. A room is half of the one above, or less if the higher ones have not left that much. It depends on no lower job, no id and no placement. See [the decision](../rooms-for-particles.md).

One arrangement is still refused. Two priorities have several readers each, only the second runs own code, and a third, lower job comes, on workers of over about 15 GB. Their rooms then exceed what data has, and the third job could only start by shrinking a higher job's room. The refusal now says that no limit would do.

## Test

`tests/unit/scheduler/test_particle_rooms.py`. Its last test shows the arrangement that is still refused.
`test_a_third_priority_fits_on_large_workers_below_two_with_several_readers` in `tests/unit/scheduler/test_particle_rooms.py` shows what is left, and is an expected failure.

## Cost

Below a job with its own code, a third or further priority may have less than half of the room above. On workers of over 10 GB so may the second, if both have several readers: 0.8.0 refused that on the largest workers.
A standby of n > 1 workers gives each 1/(2n) of a room for second copies, where it gave 1/(n + 1). That shortens backlogs, and leaves larger steps pending until they are committed. The room for the step at work, and that of a priority with lags, are unchanged.

## A later look

Cutting a room if its *own* priority runs an analyst's code would pass the test. The refusal would remain for such code at a third priority that reads no particles, so that is no cure.
Only cutting the rooms always is one. It takes a third of the second room from jobs that run on 0.8.0, and was again left.
