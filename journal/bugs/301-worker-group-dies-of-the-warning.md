# 301: Slurm's warning kills every worker

State: fixed. Harm: lost. Found by the operator's tester.

## How it showed

On the Slurm script's defaults, the SIGUSR1 that comes 180 s before the time limit ended all workers of a link. Its last steps were never analysed or saved.

## Cause

Each worker ignored the warning signals once it served. The parent of `worker --count N` serves nothing, so it kept the default action and died, and its members leave with their parent. Our Slurm test set `WORKERS_PER_NODE=1`, which runs no parent.

## Fix

The `tailrace` command ignores those signals before it runs any subcommand. That also covers a worker that is still importing its modules, and `dashboard` and `status`.

## Test

`test_a_group_of_workers_ignores_the_batch_systems_warnings` in `tests/cluster/cli/test_startup.py`. The tests of `test_slurm.py` now set only `INTERFACE`, and the chain's test fails without the fix. It also demands that no step of the first link is `lost` or `missed`.

## Cost

None. The Slurm tests start four times as many workers.

## What did not work

With four workers a node, the chain's test still lost its state after the fix, when it took a node away. That looked like a second bug, but it was the test's: all its nodes had the host name `localhost`, so Tailrace
rightly saw one machine, and put both copies on one node. One worker a node had hidden that too. Each test node now has a name of its own. Names such as `127.0.1.2`, which need no `/etc/hosts`, did not work: no job started.
