"""Reading a result's `reason`."""

import re

_PARENT = r"takes run [^,]+ for its parent, which the restart has not named with `follows`"


def without_parent(reason):
    """Leaves out the remark that each restart without `follows` has, so that it excuses nothing else."""
    reason = re.sub(rf"{_PARENT}\. It also |\. It also {_PARENT}", "", str(reason or ""))
    return "; ".join(
        part for part in reason.split("; ") if not re.fullmatch(f"(the analysis )?{_PARENT}", part)
    )
