"""Runs a recipe's file, and then whatever else helps the workers to know its states again.

Each run has a forked process of its own, so none sees what another has imported or changed.
"""

import ctypes
import os
import pickle
import signal
import sys
import time
import traceback
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from types import ModuleType
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from tailrace import preload
from tailrace.campaign.identity import sources, work_arrays
from tailrace.campaign.identity.digests import RECURSION_LIMIT, digest
from tailrace.campaign.identity.inputs import RecipeInputs
from tailrace.campaign.identity.tracing import CapturedValues
from tailrace.campaign.loading.launch import LoadedRecipe, LoadRequest
from tailrace.campaign.loading.texts import RecipeText
from tailrace.campaign.submitted import Recipe, RecipeCopy, Submitted
from tailrace.executor import bytecode, own_modules
from tailrace.executor.copies.ownership import IMPORTED_ON_WORKERS
from tailrace.executor.own_modules import ModuleText, OwnModules
from tailrace.executor.reads.events import read_only
from tailrace.net.system.memfd import memfd
from tailrace.protocol import paths

MODULE_NAME = "<run_path>"
"""The file's `__name__`. Saved states know its classes by this."""
PATIENCE_S = 30
"""A further run may wait for what is gone, so it gets only this long beyond twice the time of the first."""
_PR_SET_PDEATHSIG = 1


class _Outcome(NamedTuple):
    copy: RecipeCopy
    text: RecipeText
    values: str
    """A digest of the recipe's function and variables."""


class _FirstRun(NamedTuple):
    file: Path
    outcome: _Outcome
    elapsed_s: float
    last_second: int
    """The second of the wall clock in which it ended."""


def main() -> None:
    """The requests and the answer pass through the file whose descriptor is the only argument."""
    preload.clean_environment()
    _end_with_parent()
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    exchange = Path(f"/proc/self/fd/{sys.argv[1]}")
    requests, sys.path[:], sys.argv[:] = pickle.loads(exchange.read_bytes())
    try:
        first_runs = [_run_first(request.path) for request in requests]
        exchange.write_bytes(bytecode.dumps([*map(_load, requests, first_runs)]))
    except ValueError as error:
        exchange.write_bytes(pickle.dumps(error))


def _run_first(path: Path) -> _FirstRun:
    began = time.monotonic()
    # Its functions may hold `__file__`, so that must not show the way by which this batch job came to it.
    file = path.parent.resolve() / path.name if os.pardir in path.parts else path.absolute()
    outcome = _in_fork(partial(_run, path, str(file)))
    return _FirstRun(file, outcome, time.monotonic() - began, int(time.time()))


def _load(request: LoadRequest, first: _FirstRun) -> LoadedRecipe:
    path, file, present = request.path, first.file, first.outcome
    run, patience_s = partial(_run, path, str(file)), PATIENCE_S + 2 * round(first.elapsed_s)

    def tried(work: Callable[[], _Outcome]) -> _Outcome | None:
        with suppress(ValueError):
            return _in_fork(partial(_quietly, work, patience_s))
        return None

    def if_different(other: _Outcome | None) -> RecipeCopy | None:
        return other.copy if other and other.values != present.values else None

    copy, text, repeated = present.copy, present.text, None
    if not copy.inputs or all(old.repeatable_inputs != copy.inputs for old in request.earlier):
        if int(time.time()) == first.last_second:  # A seed such as `int(time.time())` must differ too.
            time.sleep(1 - time.time() % 1)
        second = tried(run)
        # The second run reads any cache that the first has made, as all later ones will.
        copy = copy._replace(inputs=second.copy.inputs if second else "")
        repeated = if_different(second)
    edited = [old for old in request.earlier if old.digest != text.digest]
    replays = [tried(partial(_without_writing, partial(run, old))) for old in edited]
    as_typed, as_before = partial(_run, path, str(path)), []
    if request.is_upgrade and path != file:
        as_before.append(if_different(tried(as_typed)))
    # An imported helper lacks what the file sets in it, so that stands only for the text that 0.6.0 had.
    imported = tried(partial(as_typed, imports_helpers=True)) if request.text_in_0_6 else None
    if imported and imported.text.digest == request.text_in_0_6:
        as_before.append(imported.copy)
    submitted = Submitted(
        present=copy,
        text=text.digest,
        repeated=repeated,
        before_edit=tuple(replay.copy for replay in replays if replay),
        as_before=tuple(filter(None, as_before)),
    )
    text = replace(text, repeatable_inputs="" if repeated else copy.inputs, text_in_0_6=request.text_in_0_6)
    return LoadedRecipe(submitted, text, tuple(filter(None, (copy.inputs, present.values))))


@work_arrays.zeroed()
def _run(
    path: Path, file: str, stored: RecipeText | None = None, *, imports_helpers: bool = False
) -> _Outcome:
    """Runs the file, or a stored text in its place. Its imports find its neighbours, as a script's do.

    With `imports_helpers`, the text and the copy have only those modules that version 0.6.0 gave them.
    """
    folder, inputs = path.resolve().parent, RecipeInputs()
    sys.path.insert(0, str(folder))
    if stored:
        texts = {
            name: ModuleText(str(paths.path_of(place)), source)
            for name, (place, source) in stored.modules.items()
        }
        own_modules.install(texts | {MODULE_NAME: ModuleText(file, stored.source)})
    with _blaming(path, file):
        source = stored.source if stored else path.read_bytes()
        with inputs.watcher:
            recipe: Recipe | None = _execute(source, file).get("analyses")
    if not callable(recipe):
        raise ValueError(f"{path} must define a function `analyses(arrays)` that returns a dict of analyses")
    named = sources.imported_by(source, "", follows_calls=not imports_helpers)
    own = sources.own_texts([*named, *inputs.imported()], follows_calls=not imports_helpers)
    function = recipe
    # The texts of the neighbours go along for a worker that has to import one.
    if neighbours := {name: text for name, text in own.items() if _is_found_in(folder, name, text.file)}:
        recipe = partial(own_modules.with_modules, OwnModules(neighbours), recipe)
    if imports_helpers:
        copied = {name for name, text in neighbours.items() if Path(text.file).exists()}
        IMPORTED_ON_WORKERS.update(name for name in own.keys() - copied if "." not in name)
    sys.setrecursionlimit(RECURSION_LIMIT)
    with inputs.watcher:  # Copying runs the imports inside its functions.
        copy = RecipeCopy.of(recipe)
    text = RecipeText(
        source, {name: (paths.text_of(Path(module.file)), module.source) for name, module in own.items()}
    )
    read = inputs.digest()
    copy = copy._replace(inputs=read and digest(text.digest, file, read))
    return _Outcome(copy, text, CapturedValues(copy.texts).of(function))


def _execute(source: bytes, file: str) -> Mapping[str, Recipe]:
    module = sys.modules[MODULE_NAME] = ModuleType(MODULE_NAME)
    module.__file__ = sys.argv[0] = file
    module.__package__ = ""
    exec(compile(source, file, "exec", dont_inherit=True), vars(module))
    return vars(sys.modules.pop(MODULE_NAME))


def _is_found_in(folder: Path, name: str, file: str) -> bool:
    place = folder.joinpath(*name.split("."))
    return Path(file) in (place.with_name(f"{place.name}.py"), place / "__init__.py")


@contextmanager
def _blaming(path: Path, file: str) -> Iterator[None]:
    """Turns an error in the analyst's file into one line that says where it was."""
    try:
        yield
    except (Exception, SystemExit) as error:
        lines = [
            frame.lineno for frame in traceback.extract_tb(error.__traceback__) if frame.filename == file
        ]
        place = f"{path}, line {lines[-1]}" if lines else path
        raise ValueError(f"{place}: {type(error).__name__}: {error}") from None


def _without_writing(work: Callable[[], _Outcome]) -> _Outcome:
    """An earlier text must not overwrite what the present one has written."""
    with read_only():
        return work()


def _quietly(work: Callable[[], _Outcome], patience_s: int) -> _Outcome:
    nowhere = os.open(os.devnull, os.O_RDWR)
    for stream in range(3):
        os.dup2(nowhere, stream)
    signal.alarm(patience_s)
    return work()


def _in_fork(work: Callable[[], _Outcome]) -> _Outcome:
    """Raises a ValueError if the work fails in any way."""
    exchange = Path(f"/proc/self/fd/{memfd('tailrace-recipe')}")
    if child := os.fork():
        status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        answer = exchange.read_bytes()
        outcome: _Outcome | str = (
            f"the recipe's file ended its process with status {status}"
            if status or not answer
            else pickle.loads(answer)
        )
        if isinstance(outcome, str):
            raise ValueError(outcome)
        return outcome
    try:
        _end_with_parent()
        np.random.seed()  # Forked from one process, all runs would draw the same numbers.
        exchange.write_bytes(bytecode.dumps(work()))
    except Exception as error:
        exchange.write_bytes(pickle.dumps(str(error)))
    finally:
        with suppress(Exception):
            sys.stdout.flush()
        os._exit(0)


def _end_with_parent() -> None:
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
