# How results are retained and served

A run of 24 hours has 17,280 steps, but an analysis kept 4,096 results, in an equal share of half the room. A reader cut
off from the keeper got nothing. And each answer was a fresh copy of the value, made on the store's loop.

## Pages, because a record is heavy

Lifting the limit by count is not enough. A record that holds one float is an item with a key, a set and a receive
buffer, about 1.3 kB in all. By that figure 30 analyses need 670 MB for a day, and a worker with 2 GB has 95 MB of room.
Every item is also announced again after each failover, 128 to a round trip. So we did not build that option.

The keeper instead packs 128 committed records into a page, which is an ordinary item. With
`python -m benchmarks.features.results day`, three workers each held 345,600 records and grew by 55 MB, or 160 bytes a record.
One was then killed. The longest time between results was 0.19 s, and all 524,400 results could be read afterwards.

A page cannot reuse its first record's key, since a worker that has only that record would confirm the whole page. Its key
has a flag and the step of its last record, which lets the rule that voids records void pages too.

Values over 8 kB are not packed. A room of many gigabytes can therefore still hold very many items.

## Who gives way

The largest log loses its oldest result. Two plain versions of that rule go wrong:

- Two 62 MB results in flight exceed a 95 MB room and cannot be dropped, so the search would go on to strip the alert
  beside them. A log that can give no more is left out of the sum.
- If stopped jobs always gave way, a job that ends beside a full room would lose results that its live reader has yet
  to fetch. Stopped jobs keep a tenth of the room.

## What the second keeper may show

Recovery resumes after the last record that the surviving keepers all hold, so a record that came from the keeper in the
present epoch is safe on arrival. That argument depends on the details of recovery. We chose the rule that does not: the
second keeper shows what the ledger says is committed, which the keeper has already shown. It costs such a reader one trip
up and down the relay tree. 1,500 seeds of the simulator pass with readers that ask either keeper at random, and pages of 3.

## Slices, and two at a time

`python -m benchmarks.features.results readers` has an alert at 20 steps a second beside a 62 MB result every 5 s, on two workers
with 2 GB. Each row is one run of 20 s, on a shared machine with 32 cores.

| Readers | Answers | Alert's delay in ms: median, 99% | Alerts of 400 | Values read | Evictions | Largest store |
|---|---|---|---|---|---|---|
| 0 | Whole copies (`1bc91c9`) | 8.7, 47 | 400 | | 0 | 233 MB |
| 30 | | 280, 3,861 | 367 | 120 of 120 | 3 | 2,031 MB |
| 90 | | 1,534, 11,714 | 359 | 180 of 360 | 3 | 5,751 MB |
| 0 | Slices (`415981b`) | 9.2, 53 | 400 | | 0 | 171 MB |
| 30 | | 9.6, 48 | 400 | 120 of 120 | 0 | 171 MB |
| 90 | | 10.6, 27 | 400 | 360 of 360 | 0 | 171 MB |

Sending the whole value without a copy was not built. Each stalled reader would pin its own 62 MB, and the store's loop
would write to every socket in each pass. With slices of 512 KiB the reader's next poll is the flow control.

Slices bring one new risk: a value can be dropped while a slow reader is halfway, and that reader might never finish any.
So a value outlives its record while it is being asked for, within 64 MiB for all such values, and the readers who are
furthest go first.
