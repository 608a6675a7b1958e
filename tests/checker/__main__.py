"""Records a run and judges it. The processes share nothing but the cluster's address."""

import argparse
import itertools
import signal
import sys
import time
from pathlib import Path

from tests.checker import logs, report
from tests.checker.field import HEAVY_EVERY, Field
from tests.checker.judge import judge
from tests.checker.models import models_of
from tests.checker.ranks import Ranks, hold_the_gil, use_small_pages
from tests.checker.records import Excuses

WAITS = {"default": None, "always": True, "never": False}


def play(args: argparse.Namespace) -> None:
    """Puts a step every period, catching up when late.

    After the current step, SIGTERM closes the ranks, and SIGUSR1 stops the process until SIGCONT.
    """
    if args.small_pages:
        use_small_pages()
    signals = set()
    for number in (signal.SIGTERM, signal.SIGUSR1):
        signal.signal(number, lambda number, _: signals.add(number))
    mine = range(args.first, args.first + args.count if args.count else args.size)
    field = Field(args.size, args.chunk_bytes, args.heavy, args.seed, args.extras)
    ranks = Ranks(args.address, field, mine, args.out, args.lend)
    if not ranks.wait_for_analysis(args.start_at or time.time() + args.patience):
        print("starting although no analysis is ready", file=sys.stderr)
    start_at = args.start_at or time.time()
    steps = args.steps or (args.seconds and round(args.seconds / args.period))
    for step in range(steps) if steps else itertools.count():
        due_at = start_at + step * args.period
        if args.hold_gil:
            hold_the_gil(max(0.0, due_at - time.time()))
        else:
            ranks.idle(due_at)
        if signal.SIGUSR1 in signals:
            signals.remove(signal.SIGUSR1)
            signal.raise_signal(signal.SIGSTOP)
        if signal.SIGTERM in signals:
            break
        ranks.put(step, mine, wait=WAITS[args.wait])
    ranks.close(args.close_timeout)


def analyse(args: argparse.Namespace) -> None:
    from tests.checker import analyst  # It imports Dask, which ranks must do without.

    visitors = [args.priorities] * args.visitors
    analyst.analyse(args.address, args.out, args.job, args.only, args.patience, args.status_period, visitors)


def pass_judgement(args: argparse.Namespace) -> None:
    field, record = logs.load(args.directories)
    if not any(got.status == "ok" for reading in record.readings for got in reading.results):
        sys.exit("there is no computed result to judge; is the analyst's directory among those given?")
    excuses = Excuses(lost=args.allow_lost, queueing=args.allow_queueing)
    violations = judge(record, models_of(field, record.visits), excuses)
    print(*report.figures(record, args.gap), *report.verdicts(violations), sep="\n")
    sys.exit(bool(violations))


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="python -m tests.checker", description=__doc__)
    commands = top.add_subparsers(required=True)
    ranks = commands.add_parser("ranks", help="play ranks of the simulation", description=play.__doc__)
    analyst = commands.add_parser("analyst", help="submit the job and read its results")
    judging = commands.add_parser("judge", help="judge the logs of one run; exits with 1 on a violation")
    for command, run in ((ranks, play), (analyst, analyse), (judging, pass_judgement)):
        command.set_defaults(run=run)
    for command in (ranks, analyst):
        command.add_argument("address")
        command.add_argument("--out", type=Path, required=True, help="a directory with no earlier run in it")
        command.add_argument("--patience", type=float, default=300, help="seconds to wait for the other side")

    ranks.add_argument("--size", type=int, required=True, help="ranks in the whole simulation")
    ranks.add_argument("--first", type=int, default=0, help="the first rank that this process plays")
    ranks.add_argument("--count", type=int, help="how many it plays; by default all the rest")
    length = ranks.add_mutually_exclusive_group()
    length.add_argument("--steps", type=int, help="by default, until SIGTERM")
    length.add_argument("--seconds", type=float)
    ranks.add_argument("--period", type=float, default=1.0, help="seconds between steps")
    ranks.add_argument("--chunk-bytes", type=int, default=4096)
    ranks.add_argument(
        "--heavy", type=int, default=8, help=f"1 rank in {HEAVY_EVERY} is this many times as big"
    )
    ranks.add_argument("--seed", type=int, default=0)
    ranks.add_argument("--extras", action="store_true", help="add a static and a rarer array, and a POD")
    ranks.add_argument("--small-pages", action="store_true", help="so that the judge sees all fresh memory")
    ranks.add_argument("--start-at", type=float, help="Unix time of step 0; by default when the job is ready")
    ranks.add_argument("--wait", choices=WAITS, default="default", help="whether put waits for its verdict")
    ranks.add_argument("--hold-gil", action="store_true", help="keep the GIL from one put to the next")
    ranks.add_argument("--lend", action="store_true", help="use the bridge's `buffer` and `wants`")
    ranks.add_argument("--close-timeout", type=float, default=30)
    ranks.add_argument("--default-close", action="store_const", const=None, dest="close_timeout", default=30)

    analyst.add_argument("--job", default="checker", help="the job's name")
    names = ["total", "carried", "rate", "alert", "modes", "pod", "slow", "whole", "summed", "listed", "edge"]
    analyst.add_argument(
        "--only",
        nargs="+",
        default=[],
        choices=names,
        help="by default, the first six. The ranks make `summed`, which goes alone and needs chunks of 2 MB. "
        "The last two go together, with --extras",
    )
    analyst.add_argument("--status-period", type=float, default=0, help="also log the status this often")
    analyst.add_argument(
        "--visitors", type=int, default=0, help="jobs that come and go at a time; the ranks need --extras"
    )

    analyst.add_argument(
        "--priorities", type=int, nargs="+", default=[0], help="those that the visitors choose from"
    )

    judging.add_argument("directories", type=Path, nargs="+")
    judging.add_argument("--gap", type=float, help="list gaps in the results longer than this many seconds")
    judging.add_argument("--allow-queueing", action="store_true", help="waiting for a core is no overrun")
    judging.add_argument("--allow-lost", action="store_true", help="the faults went beyond the promises")
    return top


if __name__ == "__main__":
    arguments = parser().parse_args()
    arguments.run(arguments)
