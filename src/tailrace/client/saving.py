"""Saving a campaign's states. Every worker writes its own share, and the client then commits the files."""

import asyncio
import secrets
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import ParamSpec, TypeVar

from msgspec.structs import replace

from tailrace import storage
from tailrace.campaign import files, retention
from tailrace.client import resumed_states
from tailrace.client.directory import Directory
from tailrace.client.feed import listings
from tailrace.errors import ClusterError
from tailrace.formats.state_files import StateParts
from tailrace.net.waiting import logger
from tailrace.protocol import paths
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.control.placement import Member
from tailrace.protocol.state import lineage
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.state.snapshots import History, Snapshot
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.wire.campaign_messages import Pin, Pinned, Write, Written
from tailrace.storage import WriterLock

P = ParamSpec("P")
T = TypeVar("T")

LOCK = "states.lease"
MISSES_OF_A_LOST_STATE = 2
"""A state that is missing this many times counts as lost, and is left out of the save.

A single miss may only mean that a later state has just replaced it.
"""


class _DisturbedError(ClusterError):
    """The cluster changed during a save, so that another try may succeed."""


class DiskError(ClusterError):
    """A worker found the disk full or failing."""


@dataclass
class Experience:
    """What a caller's saves have found out, for its later ones."""

    trusted: set[str] = field(default_factory=set)
    """The folders that they have written or read, so that none is read twice."""
    avoided: list[str] = field(default_factory=list)
    """As `Write.avoided`."""


@dataclass
class _Tries:
    """What the tries of one save have met with."""

    experience: Experience
    misses: Counter[tuple[int, int]] = field(default_factory=Counter)
    """How often each state was not with its holders."""
    hung: set[str] = field(default_factory=set)
    """The workers whose writes have hung. Each ends only one try, since it may just be slow."""


def take_directory(path: Path) -> WriterLock:
    """Waits to be the only writer of a directory of states, which it makes if need be."""
    try:
        storage.make_folders(path)
    except FileExistsError:
        raise NotADirectoryError(
            f"{path} is a file, and states are saved in a directory: choose another path"
        ) from None
    with ExitStack() as stack:
        lock = stack.enter_context(WriterLock(path / LOCK, wait=True))
        if not files.has_history(path):
            files.write_history(lock, History())
            storage.sync(path.parent)
        stack.pop_all()
    return lock


async def _on_disk(work: Callable[P, T], *arguments: P.args, **options: P.kwargs) -> T:
    """Runs `work` in a thread. A cancellation waits for it, so that no clean-up overtakes a write."""
    thread = asyncio.ensure_future(asyncio.to_thread(work, *arguments, **options))
    try:
        return await asyncio.shield(thread)
    finally:
        while not thread.done():
            with suppress(asyncio.CancelledError):
                await asyncio.wait([thread])


async def save(
    directory: Directory,
    campaign: int,
    name: str,
    path: Path,
    keep_bytes: int | None,
    keeps: bool = False,
    experience: Experience | None = None,
) -> History:
    """Returns what the directory then lists.

    With `keeps`, the directory is a recorder's, and stays the one in which later runs look for states.
    """
    with await asyncio.to_thread(take_directory, path) as lock:
        deadline, tries = None, _Tries(experience or Experience())
        while True:
            try:
                saved, settled = await _try_to_save(directory, campaign, keep_bytes, lock, tries)
                run = saved.segments[-1].run if saved.segments else NO_LEG
                done = Pin(campaign, paths.text_of(path), keeps, run, settled)
                await directory.ask(done, Pinned, patience_s=directory.timeout_s)
                return saved
            except _DisturbedError as error:
                deadline = deadline or time.monotonic() + directory.timeout_s
                if time.monotonic() >= deadline:
                    raise ClusterError(f"job {name!r} cannot be saved: {error}") from None
            except ClusterError as error:
                kind = DiskError if isinstance(error, DiskError) else ClusterError
                raise kind(f"job {name!r} cannot be saved: {error}") from None
            finally:
                await _on_disk(files.settle_folders, lock)
            await asyncio.sleep(2 * TICK_S)


async def _try_to_save(
    directory: Directory,
    campaign: int,
    keep_bytes: int | None,
    lock: WriterLock,
    tries: _Tries,
) -> tuple[History, list[tuple[int, int]]]:
    """Makes one attempt at a save. Returns what the directory then lists, and the `states` of a `Pin`."""
    path = lock.directory
    before = await _on_disk(files.read_history, path)
    await directory.describe()
    source = listing.saved if (listing := listings.find(directory.placement, campaign)) else ""
    unread: list[OSError] = []
    elsewhere, damage = await _on_disk(_earlier_save, source, path, unread)
    held, _ = await directory.ask(Pin(campaign), Pinned, patience_s=directory.timeout_s)
    if held.refusal:
        raise ClusterError(held.refusal)
    in_files = {state.id: state.folder for state in (*elsewhere.snapshots, *before.snapshots)}
    states = [replace(state, folder=in_files.get(state.id, state.folder)) for state in held.history.snapshots]
    states = await _on_disk(resumed_states.in_place_of_lost, states, directory.placement, _is_lost)
    if damage and not any(state.held for state in states):
        raise ClusterError(f"the workers hold none of its states, and {damage}")
    if damage:
        logger.warning("The save leaves out the older states that are only in %s: %s", source, damage)

    def can_be_had(state: Snapshot) -> bool:
        """A state that an analysis has adopted may lie in a third directory."""
        if state.held:
            return tries.misses[state.id] < MISSES_OF_A_LOST_STATE
        return state.id in in_files or (bool(state.folder) and paths.path_of(state.folder).parent != path)

    present = [*filter(can_be_had, states)]
    saved = History(
        lineage.merged_segments(before, elsewhere.segments), [*before.snapshots, *elsewhere.snapshots]
    )
    segments = lineage.merged_segments(saved, held.history.segments)
    own = History(segments, before.snapshots)
    if len(segments) > len(before.segments):  # A new run is noted even if its states take long, or fail.
        await _on_disk(files.write_history, lock, own)
    everything = await _with_folders(directory, lock, own, [*elsewhere.snapshots, *present], tries, unread)
    pipelines = (
        own for job in directory.placement.running() if job.version == campaign for own in job.pipelines
    )
    resumed = [pipeline.past.origin for pipeline in pipelines if pipeline.past and pipeline.past.origin]
    for analysis in {state.analysis for state in (*states, *resumed)} - {
        state.analysis for state in everything.snapshots
    }:
        logger.warning(
            "The save has no state of %r, since its files are gone and no worker holds it.", analysis
        )
    kept = retention.to_keep(everything, {state.line for state in present}, keep_bytes)
    if not lock.is_held():
        raise ClusterError(f"it was held up for so long that it is no longer the writer of {path}")
    dropped = {state.folder for state in before.snapshots} - {state.folder for state in kept}
    await _on_disk(files.note_unsettled, lock, dropped)
    in_use = {state.run for state in kept} | {segment.run for segment in held.history.segments}
    segments = lineage.without_old_legs(segments, in_use)
    await _on_disk(files.write_history, lock, History(segments, kept))
    tries.experience.trusted.difference_update(dropped)
    if unread:  # The job keeps its earlier directory, which may yet be read.
        raise _DisturbedError(f"only the states that could be read are saved: {unread[0]}")
    return History(segments, kept), [state.id for state in everything.snapshots]


def _earlier_save(source: str, path: Path, unread: list[OSError]) -> tuple[History, str]:
    """What the job last saved in another directory, or how that is damaged. `unread` gathers failed reads."""
    try:
        if source and not files.leads_to(source, path):
            return files.read_history(paths.path_of(source)), ""
    except (FileNotFoundError, NotADirectoryError, ValueError) as error:
        return History(), str(error)
    except OSError as error:
        unread.append(error)
    return History(), ""


def _is_lost(state: Snapshot) -> bool:
    """Whether files of its folder are gone or cut short."""
    return not files.has_its_size(state) and bool(files.why_damaged(paths.path_of(state.folder)))


def _is_intact(state: Snapshot, trusted: set[str]) -> bool:
    if not files.has_its_size(state):  # Its files may only have been compressed, which their checksums tell.
        trusted.discard(state.folder)
    if state.folder not in trusted and not files.why_damaged(paths.path_of(state.folder)):
        trusted.add(state.folder)
    return state.folder in trusted


def _copy(state: Snapshot, folder: str, unread: list[OSError]) -> bool:
    """Copies a state from another directory. Returns False if it cannot be read there."""
    try:
        damage = files.why_damaged(paths.path_of(state.folder))
    except OSError as error:
        unread.append(error)
        return False
    if damage:
        logger.warning("The save leaves out the state in %s: %s", state.folder, damage)
    else:
        files.copy_state(paths.path_of(state.folder), paths.path_of(folder))
    return not damage


async def _with_folders(
    directory: Directory,
    lock: WriterLock,
    own: History,
    others: list[Snapshot],
    tries: _Tries,
    unread: list[OSError],
) -> History:
    """Adds states to the directory's own history, and gives each a folder there."""
    trusted = tries.experience.trusted
    order = {segment.run: place for place, segment in enumerate(own.segments)}
    # A state may serve one checkpoint in two runs, and a rollback to the earlier does not look at the later.
    merged = {(s.id, s.run, s.step, s.is_checkpoint): s for s in (*own.snapshots, *others)}
    states = sorted(merged.values(), key=lambda state: (order.get(state.run, -1), state.state_version))
    stored = {state.id: state for state in own.snapshots}
    held = {state.id: state for state in others if state.held}
    folders = {key: state.folder for key, state in stored.items()}
    sizes = {key: state.size_bytes for key, state in stored.items() if state.size_bytes}

    async def store(new: dict[tuple[int, int], Snapshot]) -> None:
        for key, state in new.items():
            folders[key] = paths.text_of(
                lock.directory / f"step-{state.state_version}-{secrets.token_hex(6)}"
            )
            sizes.pop(key, None)
        await _on_disk(files.note_unsettled, lock, [folders[key] for key in new])
        if in_memory := [replace(state, folder=folders[key]) for key, state in new.items() if state.held]:
            await _write(directory, in_memory, tries)
        for key, state in new.items():
            if state.held or await _on_disk(_copy, state, folders[key], unread):
                trusted.add(folders[key])
            elif key in stored:  # What is left of it stays, so that its files can be restored.
                folders[key], sizes[key] = stored[key].folder, stored[key].size_bytes
            else:
                del folders[key]

    # The new states come first, since the workers must hold them meanwhile, and reading may take long.
    await store({state.id: held.get(state.id, state) for state in states if state.id not in stored})
    sources = {state.id: state for state in reversed(others)} | held
    listed = sources.keys() & stored.keys()
    await store({key: sources[key] for key in listed if not await _on_disk(_is_intact, stored[key], trusted)})
    for key in folders.keys() - sizes.keys():
        sizes[key] = await _on_disk(files.size_of, paths.path_of(folders[key]))
    placed = [replace(s, folder=folders[s.id], size_bytes=sizes[s.id]) for s in states if s.id in folders]
    return History(own.segments, placed)


async def _write(directory: Directory, states: list[Snapshot], tries: _Tries) -> None:
    for state in states:
        paths.path_of(state.folder).mkdir(storage.FOLDER_MODE)
    wanted = [resumed_states.as_workers_know_it(state, directory.placement) for state in states]
    misses, order = tries.misses, Write(secrets.token_hex(8), wanted, [*tries.experience.avoided])
    workers, epoch = directory.placement.members, directory.placement.epoch
    answers = await asyncio.gather(
        *(_ask(directory, worker, order, tries) for worker in workers), return_exceptions=True
    )
    written = []
    for worker, answer in zip(workers, answers, strict=True):
        if isinstance(answer, BaseException):
            raise _DisturbedError(f"worker {worker.name} does not answer: {answer}")
        if not answer.is_done:
            raise _DisturbedError(f"the write of worker {worker.name} hangs")
        if answer.error:
            raise (DiskError if answer.is_disk_fault else ClusterError)(
                f"worker {worker.name} cannot write: {answer.error}. The directory must have room, and be on "
                "a file system that all workers share. What was saved there before is still whole."
            )
        written.append(answer)
    specs = {job: await directory.fetch(str(job), JobSpec) for job in {state.job for state in states}}
    for place, state in enumerate(states):
        state_map = specs[state.job].analyses[state.pipeline - state.job].states
        found = {partition: answer.file for answer in written for partition in answer.partitions[place]}
        if not found.keys() >= {slot.partition for slot in (*state_map.slots, *state_map.history)}:
            misses[state.id] += all(answer.complete_in == epoch for answer in written)
            if misses[state.id] == MISSES_OF_A_LOST_STATE:
                logger.warning(
                    "No copy is left of the state of %r after step %d.", state.analysis, state.state_version
                )
            raise _DisturbedError(
                f"no worker has all of the state of {state.analysis!r} after step {state.state_version}"
            )
        await _on_disk(files.write_parts, paths.path_of(state.folder), StateParts(state_map, found))


async def _ask(directory: Directory, worker: Member, order: Write, tries: _Tries) -> Written:
    """Returns once the worker is done, or when its write is first found to hang."""
    while not (answer := (await directory.caller.ask(worker.address, order, Written))[0]).is_done:
        if answer.is_hung and worker.id not in tries.hung:
            logger.warning(
                "The write of worker %s on machine %s hangs, so the states' other holders write for it. "
                "Check that machine's file system.",
                worker.name,
                worker.machine,
            )
            tries.hung.add(worker.id)
            others = (other for other in tries.experience.avoided if other != worker.id)
            tries.experience.avoided = [*others, worker.id]
            break
    return answer
