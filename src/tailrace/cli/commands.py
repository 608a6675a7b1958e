"""The commands. Each imports only what it runs, so a worker starts quickly and without Dask."""

import atexit
import logging
import os
import signal
import sys
import time
from collections.abc import Callable
from contextlib import nullcontext, suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import click

import tailrace
from tailrace.cli import options
from tailrace.cli.options import flag, listen_on, number, seconds
from tailrace.cli.text import log_as, note, say
from tailrace.errors import ClusterError
from tailrace.net.system.sigterm import Sigterm, Terminated
from tailrace.preload import ONE_THREAD

if TYPE_CHECKING:
    from tailrace.cli.submit import Until

LOOPBACK = "127.0.0.1"
ADDRESS = "ADDRESS is the scheduler's contact file, or tcp://host:port with the token in TAILRACE_TOKEN."
ADDRESS_OR_POOL = f"{ADDRESS} It may be a pool's folder too."


def main() -> None:
    atexit.register(_stop_background_loop)  # It runs after the handlers that the command registers.
    sys.exit(report_errors(partial(app, prog_name="tailrace", standalone_mode=False)))


def _stop_background_loop() -> None:
    if loops := sys.modules.get("tailrace.net.loops"):
        loops.stop_background()


def report_errors(command: Callable[[], int | None]) -> int:
    """The command's exit code. What a user can cause ends in one line; a bug keeps its traceback."""
    try:
        return command() or 0
    except click.Abort:
        return 128 + signal.SIGINT
    except click.ClickException as error:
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


def _is_pool(address: str) -> bool:
    """A folder that has yet to be made counts as a pool's if it is written with a slash at its end."""
    return address.endswith("/") or Path(address).expanduser().is_dir()


def _pool_at(address: str, timeout_s: float) -> "tailrace.Pool | None":
    return tailrace.Pool(address, timeout_s) if _is_pool(address) else None


def _announce_cluster(workers: int) -> None:
    note(f"Waiting for a scheduler and {workers} worker{'s' * (workers > 1)} to start")


def _stay_up(address: str, remark: str, is_up: Callable[[], bool] = lambda: True) -> None:
    with suppress(KeyboardInterrupt):
        say(address)
        note(f"{remark} Ctrl-C stops it.")
        while is_up():
            time.sleep(1)  # A signal that lands on another thread is handled only when this one wakes.


@click.group(invoke_without_command=True, context_settings={"show_default": True})
@click.version_option(tailrace.__version__, message="tailrace %(version)s")
@click.pass_context
def app(context: click.Context) -> None:
    """Live analysis of a running parallel simulation. Start with `tailrace demo`."""
    if context.invoked_subcommand is None:
        print(context.get_help())
        return
    from tailrace.net.loops import ignore_warnings

    ignore_warnings()


@app.command()
@number("--ranks", type=click.IntRange(1, 64), default=4, help="How many processes the solver runs on.")
@options.workers(default=2)
@number("--steps", type=click.IntRange(0), default=300, help="How many steps to run; 0 runs until Ctrl-C.")
@options.port(default=0, help="The dashboard's port; 0 takes a free one.")
def demo(ranks: int, workers: int, steps: int, port: int) -> None:
    """Run a small turbulence simulation and analyse it live."""
    _interrupt_once()
    log_as("demo", logging.WARNING)
    _announce_cluster(workers)
    from tailrace.cli.demo import run

    run(ranks, workers, steps, port)


@app.command()
@options.workers(default=4)
@options.memory_limit
def cluster(workers: int, memory_limit: int | None) -> None:
    """Run a scheduler and workers on this machine, on loopback."""
    _interrupt_once()
    log_as("cluster", logging.WARNING)
    _announce_cluster(workers)
    with tailrace.LocalCluster(workers=workers, memory_limit=memory_limit) as local:
        _stay_up(
            local.address,
            "The cluster is up at that address, waiting for ranks and analysts.",
            lambda: any(process.pids for process in (local.scheduler, *local.workers)),
        )


@app.command()
@click.option(
    "--contact-file",
    type=click.Path(dir_okay=False, readable=False, path_type=Path),
    default="tailrace.json",
    help="Where to write the address and the token.",
)
@options.host
@options.interface
@options.port(default=0)
# This lets a cluster go on without an operator when both holders of something are silent. The time that it
# saves was not measured. It is off because it forfeits a last copy that a silent worker may yet bring back.
# Turn it on for unattended runs where new steps matter more than old states. See journal/evidence.md.
@seconds("--lost-timeout", default=None, help="Give up a silent worker after this long. By default, never.")
@seconds("--rank-timeout", default=5, help="How long a rank whose links closed has to return.")
def scheduler(
    contact_file: Path,
    host: str | None,
    interface: str | None,
    port: int,
    lost_timeout: float | None,
    rank_timeout: float,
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


@app.command(epilog=ADDRESS)
@click.argument("address")
@number("--count", default=1, help="How many workers to run. From --port on, if it is given.")
@options.memory_limit
@click.option(
    "--machine", metavar="NAME", help="Workers with one name may fail together. Default: the host's name."
)
# When three machines of nine lost power, no step was skipped or lost with racks, and 11 were skipped and 4
# lost without. It is off because only the operator knows the racks, and they need more memory: 8.1 GB a
# worker in place of 6.4 with four. Turn it on if the machines lie in racks of about equal size. See
# journal/racks.md.
@click.option("--rack", metavar="NAME", help="Machines that may fail together. Second copies go elsewhere.")
@options.host
@options.interface
@options.port(default=0)
def worker(
    address: str,
    count: int,
    memory_limit: int | None,
    machine: str | None,
    rack: str | None,
    host: str | None,
    interface: str | None,
    port: int,
) -> int:
    """Run workers. They listen where they reach the scheduler from, unless told otherwise."""
    host = listen_on(host, interface)
    if port + count - 1 > 65535:
        raise click.BadParameter(f"{count} ports from {port} on do not exist", param_hint="'--port'")

    def work(index: int) -> None:
        log_as(f"worker {index}" if count > 1 else "worker")
        from tailrace.worker import serve

        serve(
            address,
            host=host,
            port=port and port + index,
            memory_limit_bytes=memory_limit,
            machine=machine,
            rack=rack,
        )

    if count == 1:
        work(0)
        return 0
    from tailrace.cli.group import run_group

    return run_group([partial(report_errors, partial(work, index)) for index in range(count)])


@app.command()
@click.argument("folder", type=click.Path(file_okay=False, path_type=Path))
@number("--places", help="How many workers this machine may run. Default: one for each core.")
@options.workers(default=2, help="How many workers each member gets.")
@options.memory_limit
@click.option(
    "--machine", metavar="NAME", help="It must differ from machine to machine. Default: the host's name."
)
@click.option(
    "--rack", metavar="NAME", help="Machines that may fail together. A member's workers lie in two."
)
@options.host
@options.interface
@seconds("--lost-timeout", default=None, help="As for a scheduler, in each member's cluster.")
def pool(
    folder: Path,
    places: int | None,
    workers: int,
    memory_limit: int | None,
    machine: str | None,
    rack: str | None,
    host: str | None,
    interface: str | None,
    lost_timeout: float | None,
) -> None:
    """Give each simulation of a scan a small cluster of its own. Run it on each analysis machine."""
    host = listen_on(host, interface)
    log_as("pool")
    from tailrace.pool.agent import serve

    serve(
        folder,
        places=places or max(workers, len(os.sched_getaffinity(0))),
        workers=workers,
        memory_limit_bytes=memory_limit,
        host=host,
        machine=machine,
        rack=rack,
        detaches=True,
        lost_timeout_s=lost_timeout,
    )


@app.command(epilog=ADDRESS_OR_POOL)
@click.argument("address")
@flag("--json", help="Print one JSON object.")
@options.timeout(default=10)
def status(address: str, json: bool, timeout: float) -> None:
    """Show the cluster, the run, the jobs and the workers."""
    log_as("status")
    from tailrace.cli.status import show, show_pool

    if scan := _pool_at(address, timeout):
        show_pool(scan, json)
        return
    with _connect(address, timeout) as client:
        show(client.status(), json)


@app.command(epilog=f"{ADDRESS_OR_POOL} JOB is the name that the job was submitted under.")
@click.argument("address")
@click.argument("job")
@click.option("--analysis", multiple=True, metavar="NAME", help="Only this analysis. May be repeated.")
@click.option(
    "--start", type=int, metavar="STEP", help="The first step; a negative one counts back from the latest."
)
@flag("--json", help="Print a JSON object on each line.")
@click.option(
    "--on-alert",
    metavar="COMMAND",
    help="A shell command to run when an alert begins. It gets the result as JSON on standard input.",
)
@options.notify
@options.quiet_for
@options.timeout(default=60)
def watch(
    address: str,
    job: str,
    analysis: tuple[str, ...],
    start: int | None,
    json: bool,
    on_alert: str | None,
    notify: str | None,
    quiet_for: float,
    timeout: float,
) -> None:
    """Print a line for each result of a job, until the job ends."""
    _interrupt_once()
    log_as("watch")
    from tailrace.cli.notify.notifier import Notifier, Notify
    from tailrace.cli.watch import Form, Printer, ending_with_cluster, print_results

    form: Form = "json" if json else "text"
    telling = Notify(notify, quiet_for, analysis) if notify else None
    if _pool_at(address, timeout):
        from tailrace.cli.watch_pool import PoolWatch

        PoolWatch(address, list(analysis), form, on_alert, telling).print_results(job, start)
        return
    notifier = telling and Notifier(telling, address, job)
    with _connect(address, timeout) as client, notifier or nullcontext(), ending_with_cluster(client):
        print_results(client, job, list(analysis), start, Printer(form, on_alert, notifier))


@app.command(epilog=ADDRESS_OR_POOL)
@click.argument("address")
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--name", metavar="JOB", help="The job's name. Default: the file's name without its ending.")
@click.option(
    "--keep",
    type=click.Path(file_okay=False, path_type=Path),
    metavar="DIR",
    help="Stay, record the results and save the states in this directory, and resume from it.",
)
@click.option(
    "--until",
    type=click.Choice(["closed", "ended", "stopped", "cancelled"]),
    default="closed",
    help="With --keep or --notify: stay until a run has closed (the default), until one has ended "
    "even if it was aborted, until one has stopped (the same, but an abort is no error), "
    "or until the job is cancelled.",
)
@options.size(
    "--keep-states", help="With --keep: the room for saved states. Default: 100 checkpoints or 50GB."
)
@options.size(
    "--keep-captures", default="50GB", help="With --keep: the room for captures. Later ones are left out."
)
@click.option(
    "--priority", type=int, default=0, metavar="N", help="No job of a lower priority can hold this one back."
)
@flag("--replace", help="Take over from the job of that name. Unchanged analyses keep their states.")
@options.adopt
@click.option(
    "--members", metavar="PATTERN", help="In a pool: only the members whose names match, as in 'c1_*'."
)
@options.notify
@options.quiet_for
@options.timeout(default=60)
def submit(
    address: str,
    file: Path,
    name: str | None,
    keep: Path | None,
    until: "Until",
    keep_states: int | None,
    keep_captures: int,
    priority: int,
    replace: bool,
    adopt: dict[str, str],
    members: str | None,
    notify: str | None,
    quiet_for: float,
    timeout: float,
) -> None:
    """Submit the analyses that FILE's function analyses(arrays) returns, for this and every later run."""
    _interrupt_once()
    sigterm = Sigterm()
    if keep and not _is_pool(address):  # The imports take a while, and the directory's job may be running.
        click.get_current_context().with_resource(sigterm.noted())
    log_as("submit")
    from tailrace.cli.notify.notifier import Notify
    from tailrace.cli.notify.silent_watch import notifying
    from tailrace.cli.recipe_file import load_recipe
    from tailrace.cli.submit import (
        Keep,
        Submission,
        has_campaign,
        is_left_running,
        keep_after_sigterm,
        note_run,
        submit,
        submit_and_keep,
    )

    name, telling = name or file.stem, Notify(notify, quiet_for) if notify else None
    if keep is None and keep_states is not None:
        raise click.UsageError("--keep-states needs --keep, which names the directory")
    if scan := _pool_at(address, timeout):
        if replace or adopt or until != "closed":
            raise click.UsageError(
                "a pool takes no --replace, --adopt or --until. To change its job, cancel it and submit again"
            )
        scan.submit(
            load_recipe(file, keep),
            name,
            members=members or "*",
            keep=keep,
            priority=priority,
            keep_states=keep_states,
            keep_captures=keep_captures,
        )
        say(name)
        if telling:
            from tailrace.cli.watch_pool import PoolWatch

            PoolWatch(address, [], None, None, telling).print_results(name, None)
        return
    if members:
        raise click.UsageError(f"--members is for a pool, and {address} is no pool's folder")
    keeping = Keep(keep, until, keep_states, keep_captures, sigterm) if keep else None
    try:
        with sigterm.interrupting():
            try:
                wanted = Submission(load_recipe(file, keep), name, priority, replace, adopt)
            except ValueError as error:
                wanted, goes_on = Submission(None, name, priority, replace, adopt), False
                if keep and has_campaign(keep):
                    note(
                        f"{error}. The command waits to note the run in {keep}, or to record a job that runs."
                    )
                    with suppress(ClusterError, TimeoutError), _connect(address, timeout) as client:
                        if not (goes_on := not replace and is_left_running(client, keep)):
                            note_run(client, keep, timeout)
                if not goes_on:
                    raise
            client = _connect(address, timeout)
        with client, notifying(telling, address, name, timeout) if telling else nullcontext() as own_watch:
            if keeping:
                submit_and_keep(client, wanted, keeping, own_watch)
            elif own_watch:
                own_watch.start()
                submit(client, wanted)
                own_watch.stay(until)
            else:
                submit(client, wanted)
    except Terminated:
        assert keeping
        keep_after_sigterm(address, timeout, keeping)


@app.command(
    epilog="Several recipes are planned as jobs on one cluster. --keep and --adopt are the first's. "
    "A pool's folder before them stands for the cluster that a member gets there."
)
@click.argument("recipes", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option(
    "--array",
    "arrays",
    multiple=True,
    metavar="NAME=TYPE:SHAPE",
    help="Such as phi=float32:800x600 or e=particles:x=f8,id=u8, "
    "then perhaps :static, :every=10 or :dims=x,y. It may be repeated.",
)
@click.option("--ranks", metavar="GRID", help="How many ranks lie along each axis, such as 16x16.")
@options.workers(default=4, help="How many workers the cluster has.")
@number("--machines", default=1, help="How many machines those are spread over.")
@number("--racks", default=1, help="How many racks the machines are spread over.")
@options.memory_limit
@seconds("--period", help="The time between two steps.")
@seconds("--put-timeout", help="The ranks' put_timeout, if that is neither the default nor as in DIR.")
@click.option(
    "--keep",
    type=click.Path(file_okay=False, path_type=Path),
    metavar="DIR",
    help="Take the arrays from this directory, and say which of its states would go on. It is only read.",
)
@number("--first-step", type=click.IntRange(0), help="Where the run begins. Default: DIR's last checkpoint.")
@options.adopt
@flag("--json", help="Print one JSON object.")
def plan(
    recipes: tuple[Path, ...],
    arrays: tuple[str, ...],
    ranks: str | None,
    workers: int,
    machines: int,
    racks: int,
    memory_limit: int | None,
    period: float | None,
    put_timeout: float | None,
    keep: Path | None,
    first_step: int | None,
    adopt: dict[str, str],
    json: bool,
) -> None:
    """Say what RECIPES would read and what a worker needs, with no cluster. It fails if submit would."""
    if machines > workers:
        raise click.UsageError(f"{workers} workers cannot be spread over {machines} machines")
    if racks > machines:
        raise click.UsageError(f"{racks} racks need at least as many --machines, not {machines}")
    _interrupt_once()
    log_as("plan")
    os.environ.update(ONE_THREAD)  # A worker compiles with that, and idle BLAS threads spin on every core.
    from tailrace.cli.plan import Cluster, imagined_run, make_plan, show

    cluster = Cluster(workers, machines, memory_limit, racks)
    if recipes[0].is_dir():
        from tailrace.cli.plan.members import member_cluster, member_recording

        source_of = click.get_current_context().get_parameter_source
        if {*map(source_of, ["workers", "machines", "racks"])} != {click.core.ParameterSource.DEFAULT}:
            raise click.UsageError("a pool has its own --workers, --machines and --racks")
        cluster, keep, recipes = member_cluster(recipes[0], memory_limit), member_recording(keep), recipes[1:]
    if not recipes or any(recipe.is_dir() for recipe in recipes):
        raise click.UsageError("write `tailrace plan [POOL] RECIPE...`, where each recipe is a file")
    run = imagined_run(arrays, ranks, keep, first_step, put_timeout)
    show(make_plan(recipes, run, cluster, period, keep, adopt), json)


@app.command(epilog=f"{ADDRESS_OR_POOL} JOB is the name that the job was submitted under.")
@click.argument("address")
@click.argument("job")
@options.timeout(default=60)
def cancel(address: str, job: str, timeout: float) -> None:
    """End a job. Its results stay readable."""
    log_as("cancel")
    from tailrace.cli.submit import cancel

    if scan := _pool_at(address, timeout):
        scan.cancel(job)
        note(f"Job {job!r} is cancelled in all members. What it has recorded stays readable.")
        return
    with _connect(address, timeout) as client:
        cancel(client, job)


@app.command(
    epilog=f"PLACE is a directory that was given to --keep, or else an address and a job's name. {ADDRESS}"
)
@click.argument("place", nargs=-1, required=True)
@click.argument("run")
@options.timeout(default=60)
def forget(place: tuple[str, ...], run: str, timeout: float) -> None:
    """Say that nobody will restart from RUN. Nothing on disk is deleted."""
    log_as("forget")
    from tailrace.cli.submit import forget_in_directory, forget_on_cluster

    if len(place) == 2:
        with _connect(place[0], timeout) as client:
            forget_on_cluster(client, place[1], run)
    elif len(place) == 1 and Path(place[0]).expanduser().is_dir():
        forget_in_directory(Path(place[0]).expanduser(), run)
    else:
        raise click.UsageError("write `tailrace forget DIRECTORY RUN`, or `tailrace forget ADDRESS JOB RUN`")
    note(f"Run {run} is forgotten. A restart goes on from it only by `follows` or --adopt.")


@app.command(epilog=ADDRESS_OR_POOL)
@click.argument("address")
@options.timeout(default=60)
def stop(address: str, timeout: float) -> None:
    """Stop the scheduler and all workers. Whatever is neither saved nor recorded is lost."""
    log_as("stop")
    if scan := _pool_at(address, timeout):
        scan.stop()
        return
    with _connect(address, timeout) as client:
        client.stop_cluster()


@app.command("give-up", epilog=f"{ADDRESS} WHO is a silent worker's name or machine, or `ranks`.")
@click.argument("address")
@click.argument("who")
@options.timeout(default=60)
def give_up(address: str, who: str, timeout: float) -> None:
    """Say that a silent worker, or the run's silent ranks, will not return. What only they hold is lost."""
    log_as("give-up")
    with _connect(address, timeout) as client:
        client.give_up(None if who == "ranks" else who)


@app.command(epilog=f"{ADDRESS} It may be a recording or a pool's folder too.")
@click.argument("address")
@options.host
@options.interface
@options.port(default=8750)
@options.timeout(default=60)
def dashboard(address: str, host: str | None, interface: str | None, port: int, timeout: float) -> None:
    """Serve the live page and Prometheus metrics. It listens on loopback unless told otherwise."""
    host = listen_on(host, interface) or LOOPBACK
    _interrupt_once()
    log_as("dashboard")
    from tailrace.cli.dashboard import of_cluster, of_directory

    if (directory := Path(address).expanduser()).is_dir():
        with of_directory(directory, host, port) as (link, token_file):
            _stay_up(link, f"The page needs the token in its link, or the one in the file {token_file}.")
        return
    with _connect(address, timeout) as client, of_cluster(client, host, port) as (link, token_file):
        _stay_up(
            link,
            f"The page needs the token in its link, or the one in the file {token_file}. "
            "From this machine, the one in the contact file works too.",
        )


@app.command(epilog=f"{ADDRESS} PATH is HDF5, netCDF, Zarr or openPMD, such as diags/data%T.h5.")
@click.argument("address")
@click.argument("path", type=Path)
@number("--ranks", default=1, help="How many ranks to divide the arrays among.")
@click.option("--array", "names", multiple=True, metavar="NAME", help="Play only these arrays.")
@click.option("--static", multiple=True, metavar="NAME", help="An array that has no time axis.")
@click.option("--time", metavar="NAME", help="The array that has each step's time.")
@click.option("--time-dim", type=options.parse_axis, metavar="AXIS", help="The time axis' name or number.")
def replay(
    address: str,
    path: Path,
    ranks: int,
    names: tuple[str, ...],
    static: tuple[str, ...],
    time: str | None,
    time_dim: str | int | None,
) -> None:
    """Play a file's arrays into a cluster as a simulation, at the pace of its jobs."""
    _interrupt_once()
    log_as("replay")
    from tailrace.cli.replay import ArrayChoice, replay

    replay(address, path.expanduser(), ranks, ArrayChoice(names, static, time, time_dim))


@app.command()
@flag("--cflags", help="The compiler's flags.")
@flag("--libs", help="The linker's flags.")
@flag("--fortran-module", help="The Fortran module's source.")
@flag("--cmake-dir", help="Where CMake finds the package.")
@flag("--adios2-plugin", help="Where ADIOS2 finds the engine.")
def config(cflags: bool, libs: bool, fortran_module: bool, cmake_dir: bool, adios2_plugin: bool) -> None:
    """Print what a C, C++ or Fortran build needs."""
    from tailrace.native import build
    from tailrace.native.engine.build import plugin_dir

    wanted = {
        build.fortran_module: fortran_module,
        build.cflags: cflags,
        build.libs: libs,
        build.cmake_dir: cmake_dir,
        plugin_dir: adios2_plugin,
    }
    if not any(wanted.values()):
        raise click.UsageError(
            "choose from --cflags, --libs, --fortran-module, --cmake-dir and --adios2-plugin"
        )
    print(*(answer() for answer, asked in wanted.items() if asked))


# With TAILRACE_BUNDLE, a starting rank looked into the shared environment 31 times in place of 2,979. It is
# off by default, since the archive must be unpacked on every node. Turn it on if thousands of C or Fortran
# ranks start from one file system. See journal/bundle.md.
@app.command("bundle")
@click.argument("archive", type=click.Path(dir_okay=False, path_type=Path))
def write_bundle(archive: Path) -> None:
    """Pack all that a C or Fortran rank loads, to be unpacked on each node as TAILRACE_BUNDLE."""
    from tailrace.native import build, bundle

    bundle.write(archive, build.libpython())
