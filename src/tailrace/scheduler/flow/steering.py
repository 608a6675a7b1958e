"""How steering values enter the ledger, which takes them to rank 0 and outlives the scheduler."""

from collections.abc import Mapping

from msgspec.structs import replace

from tailrace.protocol.arrays.declaration import MOST_NAME_BYTES
from tailrace.protocol.control.progress_report import Tally
from tailrace.protocol.control.run_state import Ledger
from tailrace.protocol.control.steering import Numbers
from tailrace.protocol.wire.messages import Steer

NO_RUN = "no simulation is running, and a value belongs to one run"


def why_refused(request: Steer, ledger: Ledger) -> str:
    if not ledger.is_open:
        return NO_RUN
    if not (request.numbers.is_valid and 0 < len(request.name) <= MOST_NAME_BYTES):
        return "the request has no name, or no number or small array"
    return ""


def with_values(ledger: Ledger, values: Mapping[str, Numbers]) -> Ledger:
    return replace(ledger, notice=replace(ledger.notice, steering={**ledger.notice.steering, **values}))


def take_settings(ledger: Ledger, tally: Tally) -> Ledger:
    """Takes in the settings that lie beyond their pipelines' heads. The same tally then moves those heads on.

    So each setting counts once, and an old one never replaces a later value that was given by hand.
    """
    fresh = sorted(
        (setting.step, pipeline, setting)
        for pipeline, setting in tally.settings.items()
        if pipeline in ledger.tracks and setting.step >= ledger.tracks[pipeline].head.step
    )
    return with_values(ledger, {each.name: each.numbers for *_, each in fresh}) if fresh else ledger
