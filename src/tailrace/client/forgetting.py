"""`forget`: the analyst's word that nobody will restart from a run."""

from pathlib import Path

from tailrace.campaign import files
from tailrace.client import saving
from tailrace.client.directory import Directory
from tailrace.client.feed.listings import Listing
from tailrace.net import loops
from tailrace.protocol import paths
from tailrace.protocol.state import lineage, parents
from tailrace.protocol.state.snapshots import History, Segment
from tailrace.protocol.wire.campaign_messages import Forget, Forgotten

MOST_LISTED = 8


def on_cluster(directory: Directory, campaign: Listing, run: str) -> None:
    """Tells the job's directory too, where this machine can reach it, since no further save may come."""
    request = Forget(campaign.id, run)
    answer, _ = loops.call(directory.ask(request, Forgotten, patience_s=directory.timeout_s))
    if answer.refusal:
        raise ValueError(f"job {campaign.name!r} cannot forget run {run}, since {answer.refusal}")
    saved = _note(paths.path_of(campaign.saved), run) if campaign.saved else []
    if not (answer.is_known or parents.parts_named(saved, run)):
        raise _unknown(f"job {campaign.name!r}", run, [*saved, *campaign.history.segments])


def in_directory(states: Path, run: str) -> None:
    """Marks the run in a directory of states. A job that uses the directory sees that at its next run."""
    if not parents.parts_named(saved := _note(states, run), run):
        raise _unknown(str(states), run, saved)


def _note(states: Path, run: str) -> list[Segment]:
    """Returns the directory's runs. It writes nothing unless that run is among them."""
    if not parents.parts_named(listed := files.read_history(states).segments, run):
        return listed
    with saving.take_directory(states) as lock:
        history = files.read_history(states)
        files.write_history(lock, History(lineage.forgetting(history.segments, run), history.snapshots))
    return history.segments


def _unknown(owner: str, run: str, segments: list[Segment]) -> KeyError:
    latest = list(dict.fromkeys(segment.run.whole_run for segment in segments))[-MOST_LISTED:]
    return KeyError(f"{owner} has no run {run!r}; its latest are {latest}")
