"""`tailrace status`."""

from collections import Counter
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING

from rich.console import Console
from rich.filesize import decimal
from rich.table import Table
from rich.text import Text

from tailrace.cli.json_lines import print_json
from tailrace.cli.text import duration, plain
from tailrace.dashboard.views.figures import Figure, Row, tables
from tailrace.protocol.control.status import LAST_COPIES, Status

if TYPE_CHECKING:
    from tailrace.pool.api import Pool, PoolMember

_COLOURS = {"healthy": "green", "running": "green", "serving": "green"}
_COLOURS |= {"overloaded": "yellow", "degraded": "yellow", "recovering": "yellow", "benched": "yellow"}
_COLOURS |= {"aborted": "red", "unreachable": "red", "refused": "red"}
_UNITS: dict[str, Callable[..., str]] = {"bytes": decimal, "seconds": duration, "ratio": "{:.1%}".format}
_UNITS |= {"cores": "{:.2f}".format, "bytes_per_second": lambda rate: f"{decimal(round(rate))}/s"}
_UNWRAPPED = 10_000
MOST_NAMED = 20


def _console() -> Console:
    console = Console()
    if not console.is_terminal:
        console.width = _UNWRAPPED
    return console


def show_pool(pool: "Pool", as_json: bool) -> None:
    machines, jobs, members = pool.machines(), [*pool.jobs().values()], pool.members()
    if as_json:
        print_json({"machines": machines, "jobs": jobs, "members": members})
        return
    console, taken = _console(), Counter(name for member in members for name in member.machines)
    listed = {
        ("member", "state", "cluster", "accepted", "skipped", "parameters", "remark"): map(
            _member_row, members
        ),
        ("job", "members", "priority", "keep"): (
            (job.name, job.members, job.priority, job.keep) for job in jobs
        ),
        ("machine", "rack", "workers", "places"): (
            (own.name, own.rack, taken[own.name], "leaving" if own.is_leaving else own.places)
            for own in machines
        ),
    }
    for headings, rows in listed.items():
        drawn = Table(*headings, box=None, pad_edge=False)
        for row in rows:
            drawn.add_row(*(Text(plain("" if cell is None else cell)) for cell in row))
        if drawn.rows:
            console.print(drawn, "")
    counts = Counter(member.state for member in members)
    console.print(Text(", ".join(f"{count:,} {state}" for state, count in counts.items()) or "No member yet"))
    if not machines:
        console.print(Text(plain(f"Waiting for a machine to run `tailrace pool {pool.address}`"), "yellow"))


def _member_row(member: "PoolMember") -> tuple[object, ...]:
    run, parameters = member.run, " ".join(f"{name}={value}" for name, value in member.parameters.items())
    ending = f"its run {run.end_reason.description}" if run and run.reason else ""
    remark = "; ".join(filter(None, [ending, member.remark]))
    health = member.status and member.status.state
    return member.name, member.state, health, run and run.accepted, run and run.skipped, parameters, remark


def show(status: Status, as_json: bool) -> None:
    if as_json:
        print_json(status)
        return
    console = _console()
    for subject, rows in tables(status).items():
        if rows:
            console.print(table(subject, rows), "")
    for remark, colour in _remarks(status):
        console.print(Text(plain(remark), colour))


def _remarks(status: Status) -> Iterator[tuple[str, str]]:
    """The lines below the tables, each with its colour."""
    if status.run and status.run.reason:
        yield f"The run {status.run.end_reason.description}", "red"
    for name, fault in status.run.faults.items() if status.run else ():
        yield f"Not served: {name!r}, because {fault}", "yellow"
    if status.run and status.run.state == "running":
        if status.run.simulation:
            yield f"Running simulation: {status.run.simulation!r}", ""
        if waiting := status.waiting_simulations:
            names = ", ".join(repr(name) if name else "unnamed" for name in waiting[:MOST_NAMED])
            yield f"Waiting simulations: {names}" + " and others" * (len(waiting) > MOST_NAMED), "yellow"
            yield (
                "A cluster analyses one simulation at a time. `tailrace pool` serves many at once.",
                "yellow",
            )
    if status.degradation:
        yield f"Degraded: {status.degradation}. Add a worker.", "yellow"
    for job in status.jobs:
        if job.reason:
            state, colour = ("waiting", "yellow") if job.state == "waiting" else ("refused", "red")
            yield f"Job {job.name} is {state}: {job.reason}", colour
        for analysis in job.analyses:
            if analysis.resumed and job.state in ("starting", "running"):
                yield f"{analysis.name} of job {job.name} {analysis.resumed}", ""
            if analysis.suspended:
                yield f"Suspended: {analysis.name} of job {job.name}", "yellow"
    for silence in status.silent[:MOST_NAMED]:
        yield f"Silent for {duration(silence.seconds)}: {silence.role} {silence.name}", "red"
    if (more := len(status.silent) - MOST_NAMED) > 0:
        yield f"Silent: {more:,} more, which --json lists", "red"
    for line in status.overload:  # These come late, since a long status scrolls its start out of sight.
        yield line, "yellow"
    if status.waiting_for:
        yield f"Waiting for {status.waiting_for}", "yellow"
    if status.waiting_for.endswith(LAST_COPIES):
        yield "Bring them back. If they are gone for good, name each to `tailrace give-up`.", "yellow"


def table(subject: str, rows: list[Row]) -> Table:
    drawn = Table(box=None, pad_edge=False)
    rows = [*map(_printed, rows)]
    for label in rows[0].labels or [""]:
        drawn.add_column(label.removesuffix("_name"), overflow="fold")
    for figure in rows[0].figures:
        drawn.add_column(figure.heading, justify="left" if isinstance(figure.value, str) else "right")
    for labels, figures in rows:
        drawn.add_row(*(Text(plain(name)) for name in labels.values() or [subject]), *map(_cell, figures))
    return drawn


def _printed(row: Row) -> Row:
    """Keeps a row narrow enough for a terminal. A worker's name begins with that of its machine."""
    labels = {label: name for label, name in row.labels.items() if label != "machine"}
    return Row(labels, [figure for figure in row.figures if figure.heading])


def _cell(figure: Figure) -> Text:
    if isinstance(figure.value, str):
        return Text(figure.value, _COLOURS.get(figure.value, ""))
    name = figure.name.removesuffix("_total")
    spell = next((spell for unit, spell in _UNITS.items() if name.endswith(unit)), str)
    return Text(spell(figure.value))
