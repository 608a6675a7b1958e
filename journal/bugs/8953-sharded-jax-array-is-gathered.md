# 8953: A JAX array on several devices is gathered whole in every `put`

State: open. Harm: promise. Found by the tester of the remaining interfaces, a model.

## How it showed

A block of 1.6 GB lay on two of JAX's CPU devices, and the job read 32 kB. Each put took 0.35 to 0.56 s.

## Cause

JAX gives no DLPack device for such an array, so `put` converts all of it before it cuts anything.

## Test

None, since JAX is not among the tests' dependencies.

## What did not work

We treated it as any array on a device, and cut it by the array API. For 134 MB on two CPU devices, a row or a column then took 2 ms, after a first put of 110 to 220 ms.
But a maximum took 300 ms and a packed slice 150 ms in every put. A list of 1,501 indices raised `IndivisibleError`, since the indices inherit the array's sharding. So the change was dropped.

Cutting each of `addressable_shards` by itself should work, but is particular to JAX. Until then, declare each shard as a block, and put the list of them.
