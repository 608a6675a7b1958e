"""Knows a definition again whose batch job has another working folder or temporary folder."""

from collections.abc import Sequence
from typing import Any

from tailrace.campaign.identity.digests import Digests


def digests_as_in(earlier: Sequence[str], present: Sequence[str]) -> type[Digests]:
    """Digests in which a path in one of the present folders counts as its namesake in the earlier one."""
    innermost_first = sorted(zip(present, earlier, strict=True), reverse=True)

    class MovedDigests(Digests):
        def of(self, value: Any) -> str:
            for now, before in innermost_first if type(value) is str else ():
                if now and f"{value}/".startswith(f"{now}/"):
                    return super().of(before + value.removeprefix(now))
            return super().of(value)

    return MovedDigests
