"""Payloads that another thread is still making.

Such a payload can be sent like any other. A rank's channel holds its frame back until the maker has opened
the payload's *gate*, and lets all other frames pass meanwhile. None of that needs Python.
"""

from typing import Any

import numpy as np

from tailrace.protocol.state_machine import Payload


class _Gated(np.ndarray[Any, Any]):
    gate: bytearray
    maker: object


def new_gate() -> bytearray:
    """It is opened by setting its only byte, and then writing to `_sender.gate_keeper()`."""
    return bytearray(1)


def behind_gate(payload: memoryview, gate: bytearray, maker: object) -> memoryview:
    """A view of the payload, which keeps the `maker` alive."""
    view = np.asarray(payload).view(_Gated)
    view.gate, view.maker = gate, maker
    return view.data


def gate_of(payload: Payload) -> bytearray | None:
    return payload.obj.gate if isinstance(payload, memoryview) and isinstance(payload.obj, _Gated) else None
