"""Saving a campaign's states. Every worker writes its own share, and the client then commits the files."""

import asyncio
import secrets
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from msgspec.structs import replace

from tailrace import storage
from tailrace.campaign import files, retention
from tailrace.campaign.file_formats import Parts
from tailrace.client.directory import Directory
from tailrace.errors import ClusterError
from tailrace.net.waiting import logger
from tailrace.protocol import paths
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.state import lineage
from tailrace.protocol.state.snapshots import History, Snapshot
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.wire.campaign_messages import Pin, Pinned, Write, Written
from tailrace.storage import WriterLock

LOCK = "states.lease"
MISSES_OF_A_LOST_STATE = 2
"""A state that is missing this many times counts as lost, and is left out of the save.

A single miss may only mean that a later state has just replaced it.
"""


class _DisturbedError(ClusterError):
    """The cluster changed during a save, so that another try may succeed."""


class DiskError(ClusterError):
    """A worker found the disk full or failing."""


def take_directory(path: Path) -> WriterLock:
    """Waits to be the only writer of a directory of states, which it makes if need be."""
    try:
        path.mkdir(parents=True, exist_ok=True)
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


async def save(
    directory: Directory, campaign: int, name: str, path: Path, keep_bytes: int | None, keeps: bool = False
) -> None:
    """With `keeps`, the directory is a recorder's, and stays the one in which later runs look for states."""
    with await asyncio.to_thread(take_directory, path) as lock:
        deadline, misses = None, Counter[tuple[int, int]]()
        while True:
            try:
                saved = await _try_to_save(directory, campaign, path, keep_bytes, lock, misses)
                run = saved.segments[-1].run if saved.segments else ""
                done = Pin(campaign, paths.text_of(path), keeps, run, [state.id for state in saved.snapshots])
                await directory.ask(done, Pinned, patience_s=directory.timeout_s)
                return
            except _DisturbedError as error:
                deadline = deadline or time.monotonic() + directory.timeout_s
                if time.monotonic() >= deadline:
                    raise ClusterError(f"job {name!r} cannot be saved: {error}") from None
            except ClusterError as error:
                kind = DiskError if isinstance(error, DiskError) else ClusterError
                raise kind(f"job {name!r} cannot be saved: {error}") from None
            finally:
                await asyncio.to_thread(files.remove_unnamed_folders, lock)
            await asyncio.sleep(2 * TICK_S)


async def _try_to_save(
    directory: Directory,
    campaign: int,
    path: Path,
    keep_bytes: int | None,
    lock: WriterLock,
    misses: Counter[tuple[int, int]],
) -> History:
    """Makes one attempt at a save, and returns what the directory then lists.

    `misses` counts how often each state was not with its holders.
    """
    before = files.read_history(path)
    await directory.describe()
    listed = (entry for entry in directory.placement.campaigns if entry.id == campaign)
    source, saved_run = next(((entry.saved, entry.saved_run) for entry in listed), ("", ""))
    elsewhere = (
        files.read_history(paths.path_of(source)) if source and paths.path_of(source) != path else History()
    )
    held, _ = await directory.ask(Pin(campaign), Pinned, patience_s=directory.timeout_s)
    if held.refusal:
        raise ClusterError(held.refusal)
    in_files = {state.id for state in (*before.snapshots, *elsewhere.snapshots)}
    present = [
        state
        for state in held.history.snapshots
        if (misses[state.id] < MISSES_OF_A_LOST_STATE if state.held else state.id in in_files)
    ]
    saved = History(
        lineage.merged_segments(before, elsewhere.segments), [*before.snapshots, *elsewhere.snapshots]
    )
    segments = lineage.beside_directory(saved, held.history.segments, saved_run)
    if len(segments) > len(before.segments):  # A new run is noted even if its states take long, or fail.
        await asyncio.to_thread(files.write_history, lock, History(segments, before.snapshots))
    others = [*elsewhere.snapshots, *present]
    everything = await _with_folders(directory, path, History(segments, before.snapshots), others, misses)
    kept = retention.to_keep(everything, {state.line for state in present}, keep_bytes)
    if not lock.is_held():
        raise ClusterError(f"it was held up for so long that it is no longer the writer of {path}")
    await asyncio.to_thread(files.write_history, lock, History(everything.segments, kept))
    return History(segments, kept)


async def _with_folders(
    directory: Directory, path: Path, own: History, others: list[Snapshot], misses: Counter[tuple[int, int]]
) -> History:
    """Adds states to the directory's own history, and gives each a folder there."""
    order = {segment.run: place for place, segment in enumerate(own.segments)}
    # A state may serve one checkpoint in two runs, and a rollback to the earlier does not look at the later.
    merged = {(s.id, s.run, s.step, s.is_checkpoint): s for s in (*own.snapshots, *others)}
    states = sorted(merged.values(), key=lambda state: (order.get(state.run, -1), state.state_version))
    folders = {state.id: state.folder for state in own.snapshots}
    held = {state.id: state for state in others if state.held}
    for key in held.keys() & folders.keys():
        if not await asyncio.to_thread(files.is_whole, paths.path_of(folders[key])):
            del folders[key]  # It is written again.
    sizes = {
        state.id: state.size_bytes for state in own.snapshots if state.size_bytes and state.id in folders
    }
    new = {state.id: held.get(state.id, state) for state in states if state.id not in folders}
    folders |= {
        key: paths.text_of(path / f"step-{state.state_version}-{secrets.token_hex(6)}")
        for key, state in new.items()
    }
    if in_memory := [replace(state, folder=folders[key]) for key, state in new.items() if state.held]:
        await _write(directory, in_memory, misses)
    for state in (state for state in new.values() if not state.held):
        try:
            await asyncio.to_thread(
                files.copy_state, paths.path_of(state.folder), paths.path_of(folders[state.id])
            )
        except FileNotFoundError:
            if storage.exists(paths.path_of(state.folder)):
                raise
            logger.warning("%s is gone, so the save leaves that state out.", state.folder)
            del folders[state.id]
    for key in folders.keys() - sizes.keys():
        sizes[key] = await asyncio.to_thread(files.size_of, paths.path_of(folders[key]))
    placed = [replace(s, folder=folders[s.id], size_bytes=sizes[s.id]) for s in states if s.id in folders]
    return History(own.segments, placed)


async def _write(directory: Directory, states: list[Snapshot], misses: Counter[tuple[int, int]]) -> None:
    for state in states:
        paths.path_of(state.folder).mkdir()
    order = Write(secrets.token_hex(8), states)
    workers, epoch = directory.placement.members, directory.placement.epoch
    answers = await asyncio.gather(
        *(_ask(directory, w.address, order) for w in workers), return_exceptions=True
    )
    written = []
    for worker, answer in zip(workers, answers, strict=True):
        if isinstance(answer, BaseException):
            raise _DisturbedError(f"worker {worker.name} does not answer: {answer}")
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
        await asyncio.to_thread(files.write_parts, paths.path_of(state.folder), Parts(state_map, found))


async def _ask(directory: Directory, address: str, order: Write) -> Written:
    while not (answer := (await directory.caller.ask(address, order, Written))[0]).is_done:
        pass
    return answer
