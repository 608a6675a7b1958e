# What the commands are built on

`benchmarks.features.interfaces` showed two gaps. Every command paid a fixed start that was longer than most commands' work, and
`watch --json` took five times as long as `watch` on large pictures. The figures here are from 6 cores of a busy machine.

## Parsing

`python -X importtime` put most of the start in typer, which imports pydantic to convert arguments.

| Parser | `tailrace --version`, median of 15, two rounds |
|---|---|
| typer, until `7c17309` | 253 and 272 ms |
| click | 79 and 85 ms |

Dask needs click anyway, so the install lost seven packages and gained none. `argparse` was not built: it could save
at most click's import, about 40 ms.

## JSON for arrays

Two runs each, in ms, with the command's start.

| Encoder | 20 pictures of 810 × 810 | 10, each with a NaN | 4,000 numbers |
|---|---|---|---|
| msgspec on `tolist()` of the whole array, and typer's start | 1,865 and 2,061 | 1,205 and 1,279 | 503 and 622 |
| orjson, `e9214c7` | 864 and 855 | 802 and 799 | 629 and 493 |
| msgspec by rows, joined for one write, `fa20748` | 1,618 and 1,687 | 892 and 835 | 465 and 401 |
| msgspec by rows, written in pieces (chosen) | 1,322 and 1,286 | 726 and 661 | 499 and 586 |

orjson reads the array's memory and is the fastest on large pictures. It went out again because `pip install .` then failed on
Python 3.15: its wheel there needs glibc 2.39, newer than most clusters have, and its source needs Rust. One option of
one command is not worth a failed install.

Pieces cost a line of plain numbers about 10 µs, which takes back some of the faster start on long histories.
