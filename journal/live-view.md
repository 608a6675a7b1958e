# How results reach a browser

Viewers must cost the cluster nothing, a reload must lose nothing, and a control room's page stays open for days.

## One reader, and pages that poll

One `Monitor` reads each analysis once and keeps a board of bounded size. The page, `/metrics` and the demo's terminal
all read that board. A page asks four times a second for the states, and separately for the plots of each card that has
changed and is in sight. So a large picture on a slow link does not hold up the banner.

Pushing over a WebSocket would save up to 250 ms, and was not built. It needs a queue and a policy for each slow viewer,
a way to resume, and another place for the token, since a browser's WebSocket and EventSource cannot set a header. With
polling, a slow page just asks less often, and a reload needs nothing special. The token travels in a header and
not in a cookie, because a browser sends cookies to every port of a host, and login nodes are shared.

Polling has a cost that the first version missed: a page whose server has stopped goes on sending its token to that port,
which any user of the node can then take. So the page keeps only a token derived for viewing, which cannot run code.

## Values are cut down on the server

| A float64 picture | Numbers as JSON | One byte for each pixel, every nth cell | The values' own bytes, each block's extreme |
|---|---|---|---|
| 128 x 128 | 322 kB, 1.1 ms | 22 kB, 0.24 ms | 178 kB, 0.25 ms |
| 2048 x 2048 | 82 MB, 381 ms | 87 kB, 4.2 ms | 705 kB, 79 ms |

Each time is the median of five calls of `msgspec.json.encode`, on `tolist()` and on `plots.draw`, on a shared Xeon
machine. The second way was the dashboard's until commit 1bc91c9. Taking every nth cell dropped the one cell that had fired
an alert, and a byte cannot give a value on hover, a logarithmic scale or a CSV file. The third way costs eight times the
bytes, which at one step in 5 s is 1 Mbit/s for each large picture in sight.

Keeping extremes on the server is not enough: a 512-row picture in a 230-pixel tile would lose cells again in the browser's
scaling. So the page maps cells to pixels itself, by the same rule.

uPlot is given shares from 0 to 1, and the page finds the ticks. An earlier version scaled the data by a power of ten, which
coped with 1e300 but not with a drift of 1e9 on 1e19.

## A skipped step leaves a gap in a series

We changed our mind twice. At first it left a gap. Under overload the accepted steps are evenly spaced and none has a neighbour,
so every series went blank just when somebody would look at it. Skips were then left out, and a long stretch of them became a straight line
through steps that an alert had never seen. By then a value between two gaps was drawn as a dot, for the sake of failed steps.
So the first rule works now, and it needs no threshold for how long a stretch must be to count. In a screenshot of 3,000 steps,
a stretch with five steps in six skipped reads as a thicker line, and 300 skips in a row as a gap.

## The image over time keeps bursts

It showed 320 evenly chosen steps, and so lost 10 of 12 bursts of one step, from its CSV too. The frames behind it were thinned by
choosing as well. A curve now has a store of its own, which merges steps and drops none.

| A merged column shows | Consequence |
|---|---|
| The maximum | A dip vanishes. Not built. |
| The value furthest from the image's median, as in a picture | In a spectrum, half of the rows lie below the median, and there a burst upwards is the value nearest to it. Not built. |
| The value furthest from its row's median | The same happens in the first half of a run that grows. Not built. |
| The value furthest from the median of the five columns around it | Chosen. All of 12 bursts of 30% survive in a drifting curve of six decades, at 500, 3,000 and 20,000 steps. |

The browser has fewer pixels than columns on a phone, so it too prefers the cell that stands out from its neighbours in time.
Merging costs something: drawing 4,096 steps of 256 points takes 18 ms of CPU, where choosing took 4 ms. The first version took 32 ms,
because `reduceat` is slow along a first axis.

## One path for a cluster and a recording

The recording had its own code for series, alerts and axes, written for speed on whole columns. It drifted from the live code: a hot cell
at (55, 7) of a slice was drawn at (7, 7), a PCA's modes lost their axes, and a tuple of two numbers became a curve. The first two could not be
mended in the dashboard, since the recording did not hold the facts. It now keeps each analysis' schema, and its rows are turned back
into results and passed to the live page's own panels. One test compares the two for 13 kinds of analysis, through a restart.

| A day of 17,280 steps: a number, an alert, and a curve of 256 points | Own code for columns, at cf99cc8 | Replay, from d231888 |
|---|---|---|
| Until the first page | 0.8 s | 2.3 s |
| Until all is read | 0.8 s | 7.8 s |
| After ten more rows are recorded | 1.0 s | 0.4 s |

These are CPU times of one run each, on a busy 32-core virtual machine. The two also differ in the recording's format, and most of the
time until the first page goes into opening the stores. We took the slower start, and moved it into the background, because two
paths had already disagreed, and because no sampling of the rows can promise to show a burst.

A profile then showed that replay built a summary and a curve for each row, only to drop them. It now draws only what is plotted
over time. In one pair of runs, reading all fell from 5.8 s to 4.0 s, of which 1.7 s come before the first page. A full waterfall
took 11.5 ms to draw, much of it in sorting groups of five and in copying its table. It takes 6 ms with neither.

A second profile found no single cause, but much that was repeated for each of the 51,840 rows. A curve's axis was worked out on every step, each row made a frame and a
verdict that were then dropped, and Zarr was asked for lists of rows where a slice would do. The largest item was no row's: making one blank column had xarray import Dask.

| The same day, in CPU s | Columns, at cf99cc8 | Replay, at e9c3403 | Replay, from ffe0054 |
|---|---|---|---|
| Until the first page | 0.6 to 0.8 | 2.6 to 3.2 | 0.6 |
| Until all is read and drawn once | 0.8 to 1.1 | 5.1 to 6.1 | 1.8 to 1.9 |

These are three runs of each in turn, on a busy machine that kept no compiled bytecode, which makes the import dearer. What is left is about 20 µs of Python for each row.
Only a second path for whole columns would remove that, and such a path is what drifted before.

## The cluster remembers its lost workers

The board counted the most workers that it had seen, so a page that was opened after a loss showed a green "2 of 2". The placement now lists those that have gone, which
costs no message and outlives the scheduler. A new worker takes one off the list. A new run empties it, or a cluster that was made smaller on purpose would stay amber for ever.

## Alerts are listed as stretches

The demo's alert fires on 43 steps in a row, so a row for each step would push every other alert off the list. The first
version of a stretch showed its last step. A screenshot showed why that is useless: the last step of a burst is always
just above the level, and the list read 10.01, 10.54, 10.28, 10.1, 10.14 for bursts that reached up to 12. The second version
showed the step with the most cells, because a value alone does not say whether `above` or `below` fired. That was not the
peak in 5 of 11 rows (11.27 for a true 12.18). An `Alert` now says how far its peak exceeds the level, and the largest wins.

One limit for the whole table still let a noisy alert push a rare one out. The alerts that have fired now share the rows equally, and the
page says how many older stretches each has.
