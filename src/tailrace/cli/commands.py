"""The commands. Each imports only what it runs, so a worker starts quickly and without Dask."""

import logging
import signal
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, BadParameter, Option

import tailrace
from tailrace.cli.options import (
    Address,
    Host,
    Interface,
    MemoryLimit,
    Port,
    Timeout,
    Workers,
    listen_on,
    seconds_option,
)
from tailrace.cli.text import log_as, note, say
from tailrace.errors import ClusterError

LOOPBACK = "127.0.0.1"

app = typer.Typer(add_completion=False, rich_markup_mode=None, pretty_exceptions_enable=False)


def main() -> None:
    sys.exit(report_errors(partial(app, prog_name="tailrace", standalone_mode=False)))


def report_errors(command: Callable[[], int | None]) -> int:
    """The command's exit code. What a user can cause ends in one line; a bug keeps its traceback."""
    try:
        return command() or 0
    except typer.TyperException as error:
        note(f"tailrace: {error.format_message()}")
        return error.exit_code
    except (ClusterError, OSError, ValueError, KeyError) as error:
        note(f"tailrace: {error.args[0] if isinstance(error, KeyError) else error}")
        return 1


def _interrupt_once() -> None:
    """Makes any request to stop unwind the command like Ctrl-C, and lets no second one cut that short."""
    requests = [
        request
        for request in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
        if request != signal.SIGHUP or signal.getsignal(request) != signal.SIG_IGN  # Under nohup.
    ]

    def interrupt(*_: object) -> None:
        for request in requests:
            signal.signal(request, lambda *_: None)
        raise KeyboardInterrupt

    for request in requests:
        signal.signal(request, interrupt)


def _connect(address: str, timeout_s: float) -> "tailrace.Client":
    from tailrace.net.loops import raise_file_limit

    raise_file_limit()  # A status takes a connection to each worker, or shows it as unreachable.
    return tailrace.Client(address, timeout=timeout_s)


def _announce_cluster(workers: int) -> None:
    note(f"Waiting for a scheduler and {workers} worker{'s' * (workers > 1)} to start")


def _stay_up(address: str, remark: str) -> None:
    with suppress(KeyboardInterrupt):
        say(address)
        note(f"{remark} Ctrl-C stops it.")
        while True:
            time.sleep(1)  # A signal that lands on another thread is handled only when this one wakes.


@app.callback(invoke_without_command=True)
def options(
    context: typer.Context,
    version: Annotated[bool, Option("--version", help="Print the version and exit.")] = False,
) -> None:
    """Live analysis of a running parallel simulation. Start with `tailrace demo`."""
    if version or context.invoked_subcommand is None:
        print(f"tailrace {tailrace.__version__}" if version else context.get_help())
        raise typer.Exit


@app.command()
def demo(
    ranks: Annotated[int, Option(min=1, max=64, help="How many processes the solver runs on.")] = 4,
    workers: Workers = 2,
    steps: Annotated[int, Option(min=0, help="How many steps to run; 0 runs until Ctrl-C.")] = 300,
    port: Annotated[int, Option(min=0, max=65535, help="The dashboard's port; 0 takes a free one.")] = 0,
) -> None:
    """Run a small turbulence simulation and analyse it live."""
    _interrupt_once()
    log_as("demo", logging.WARNING)
    _announce_cluster(workers)
    from tailrace.cli.demo import run

    run(ranks, workers, steps, port)


@app.command()
def cluster(workers: Workers = 4, memory_limit: MemoryLimit = None) -> None:
    """Run a scheduler and workers on this machine, on loopback."""
    _interrupt_once()
    log_as("cluster", logging.WARNING)
    _announce_cluster(workers)
    with tailrace.LocalCluster(workers=workers, memory_limit=memory_limit) as local:
        _stay_up(local.address, "The cluster is up at that address, waiting for ranks and analysts.")


@app.command()
def scheduler(
    contact_file: Annotated[
        Path, Option(dir_okay=False, readable=False, help="Where to write the address and the token.")
    ] = Path("tailrace.json"),
    host: Host = None,
    interface: Interface = None,
    port: Port = 0,
    lost_timeout: Annotated[float, seconds_option("How long to wait for the last copy of a step.")] = 30,
    rank_timeout: Annotated[float, seconds_option("How long a rank may be gone before its run ends.")] = 5,
) -> None:
    """Run the scheduler. It listens on loopback unless told otherwise."""
    host = listen_on(host, interface) or LOOPBACK
    log_as("scheduler")
    from tailrace.scheduler import serve

    serve(
        host=host,
        port=port,
        contact_file=contact_file,
        lost_timeout_s=lost_timeout,
        rank_timeout_s=rank_timeout,
    )


@app.command()
def worker(
    address: Address,
    count: Annotated[int, Option(min=1, help="How many workers to run. From --port on, if it is given.")] = 1,
    memory_limit: MemoryLimit = None,
    machine: Annotated[
        str | None,
        Option(metavar="NAME", help="Workers with one name may fail together. Default: the host's name."),
    ] = None,
    host: Host = None,
    interface: Interface = None,
    port: Port = 0,
) -> int:
    """Run workers. They listen where they reach the scheduler from, unless told otherwise."""
    host = listen_on(host, interface)
    if port + count - 1 > 65535:
        raise BadParameter(f"{count} ports from {port} on do not exist", param_hint="'--port'")

    def work(index: int) -> None:
        log_as(f"worker {index}" if count > 1 else "worker")
        from tailrace.worker import serve

        serve(
            address, host=host, port=port and port + index, memory_limit_bytes=memory_limit, machine=machine
        )

    if count == 1:
        work(0)
        return 0
    from tailrace.cli.group import run_group

    return run_group([partial(report_errors, partial(work, index)) for index in range(count)])


@app.command()
def status(
    address: Address,
    json: Annotated[bool, Option("--json", help="Print one JSON object.")] = False,
    timeout: Timeout = 10,
) -> None:
    """Show the cluster, the run, the jobs and the workers."""
    log_as("status")
    from tailrace.cli.status import show

    with _connect(address, timeout) as client:
        show(client.status(), json)


@app.command()
def watch(
    address: Address,
    job: Annotated[str, Argument(metavar="JOB", help="The name that the job was submitted under.")],
    analysis: Annotated[
        list[str] | None, Option(metavar="NAME", help="Only this analysis. May be repeated.")
    ] = None,
    start: Annotated[
        int | None, Option(metavar="STEP", help="The first step; a negative one counts back from the latest.")
    ] = None,
    json: Annotated[bool, Option("--json", help="Print a JSON object on each line.")] = False,
    timeout: Timeout = 60,
) -> None:
    """Print a line for each result of a job, until the job ends."""
    _interrupt_once()
    log_as("watch")
    from tailrace.cli.watch import print_results

    with _connect(address, timeout) as client:
        print_results(client, job, analysis or [], start, json)


@app.command()
def dashboard(
    address: Address, host: Host = None, interface: Interface = None, port: Port = 8750, timeout: Timeout = 60
) -> None:
    """Serve the live page and Prometheus metrics. It listens on loopback unless told otherwise."""
    host = listen_on(host, interface) or LOOPBACK
    _interrupt_once()
    log_as("dashboard")
    from tailrace.dashboard.monitor import Monitor
    from tailrace.dashboard.server import link, serving
    from tailrace.net import contact

    with _connect(address, timeout) as client, Monitor(client) as monitor:
        token = contact.read(address).token
        with serving(monitor, token, host, port) as url:
            shown = link(url, token) if sys.stdout.isatty() else url  # Others can often read a log.
            _stay_up(shown, "The page needs the token in its link, or the one in the contact file.")


@app.command()
def config(
    cflags: Annotated[bool, Option("--cflags", help="The compiler's flags.")] = False,
    libs: Annotated[bool, Option("--libs", help="The linker's flags.")] = False,
    fortran_module: Annotated[bool, Option("--fortran-module", help="The Fortran module's source.")] = False,
    cmake_dir: Annotated[bool, Option("--cmake-dir", help="Where CMake finds the package.")] = False,
) -> None:
    """Print what a C, C++ or Fortran build needs."""
    from tailrace import native

    wanted = {
        native.fortran_module: fortran_module,
        native.cflags: cflags,
        native.libs: libs,
        native.cmake_dir: cmake_dir,
    }
    if not any(wanted.values()):
        raise BadParameter("choose from --cflags, --libs, --fortran-module and --cmake-dir")
    print(*(answer() for answer, asked in wanted.items() if asked))
