# Grants and quick suspicion, on separate machines

## The questions

One machine cannot answer these. Its links are memory copies or one shaped queue, its processes share their cores, and a cut there is a filter and not a machine that is gone.

1. With 256 ranks on each machine flooding real links, do [grants](grants.md) keep the alert within its second? In [0.7.0](rack-loss.md) its median was 4.3 s.
2. Do [pulses](pulses.md) notice a rack's loss of power near peak load in time, and do they spare healthy workers on links that are full and uneven?
3. Does the rate grow with the machines, and how near is it to plain sockets?

## The plan

Seventeen machines of four cores: eight with ranks, eight with workers in four racks, and one for the analyst and the shared folder. That is half of the earlier runs' width, with the same load on each machine.
0.7.0 runs in turn with today's source on the same machines. The rate is measured with two, four and eight pairs of them.
