# How the priorities share a worker's room for particles

## The problem

Each priority that reads particles reserves a room: a third of the memory for data, then a sixth, and so on. A priority with several readers costs half as much again. That adds up to all of the memory for data, which is 80% to 92% of a worker. Below a job that runs an analyst's own code, data has only 65%. So a third priority was refused at any limit (bugs 9104, 9105 and 9108).

## The options

The figures are worked out from the shares, for a large worker and two priorities with several readers each. Their rooms cost 46% and 23% of it.

| Option | What speaks against it |
|---|---|
| Make every room a share of the 65%. | The top priority loses 29% of its room, also where all fitted. |
| Cut the lower rooms to what is left of the 65%, always. | The second priority loses 35%, also where nobody runs own code. |
| Cut them whenever the plan keeps the executors' share. | That begins when a lower job arrives, which would thus shrink a higher job's room. |
| **Cut a room only if a higher priority runs own code.** | If only the second priority runs own code, a third job is refused. |

We chose the last. No room depends on a lower job, and rooms that fitted with some memory to spare keep their size. The first room leaves at least an eighth of what data has, and each further one half as much, so something always remains for steps and states.

## The standbys

A standby of n workers used to reserve half a room for itself and n/(n + 1) of one for them. So the loss of a worker could raise the cost by half. Admitting against the worst case would refuse jobs that fit. Now the n workers share the other half, and a room costs the same everywhere.
