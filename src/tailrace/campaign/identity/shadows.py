"""Building each of a recipe's analyses on other blocks, although the whole recipe raises on those.

The recipe runs on the ranks' own blocks, where it is known to work. Each of its public calls is at once made
again on the other blocks, and that result is the first one's *shadow*. If the second call raises, only the
analyses that depend on it lack a shadow.
"""

from collections.abc import Callable, Mapping
from contextlib import suppress
from contextvars import copy_context
from functools import partial
from inspect import BoundArguments
from typing import Any

from tailrace.campaign.identity import block_values
from tailrace.campaign.identity.definitions import WITH_STATE
from tailrace.campaign.submitted import Recipe
from tailrace.executor import nested
from tailrace.graph import Analysis, VirtualArray
from tailrace.protocol.restarts import kept_blocks
from tailrace.protocol.state.public_calls import flattened, observed_by, public_call


class Shadows:
    def __init__(self, own: Mapping[str, VirtualArray], other: Mapping[str, VirtualArray]) -> None:
        """The calls on the `other` arrays get the observer and the kept blocks that are in force now."""
        self._own, self._context = own, copy_context()
        self._by_id: dict[int, tuple[Any, Any]] = {id(own[name]): (own[name], other[name]) for name in own}
        """Each result, which is kept alive so that no other takes its id, and its shadow."""
        self.with_state: list[VirtualArray] = []
        """The results of the calls that carry state, on the ranks' own blocks."""
        self._calls: dict[int, tuple[Any, block_values.PublicCall]] = {}
        """Each result, with or without a shadow, and the call that has made it."""

    def as_block_values(self) -> block_values.BlockValues:
        """The other blocks must be a single one."""
        calls = {key: call for key, (_, call) in self._calls.items()}
        return block_values.BlockValues(calls, {key: self.of(own) for key, (own, _) in self._calls.items()})

    def run(self, recipe: Recipe) -> Mapping[str, Analysis]:
        """Returns its analyses on the ranks' own blocks."""
        with observed_by(self._call_twice), kept_blocks.keeping(kept_blocks.NONE):
            return recipe(self._own)

    def of(self, result: Analysis) -> Any:
        """None if it cannot be built on the other blocks."""
        return self._by_id.get(id(result), (None, None))[1]

    def _call_twice(self, name: str, arguments: BoundArguments, call: Callable[[], Any]) -> Any:
        assert isinstance(call, partial)
        with_holes, inputs = nested.split((call.args, call.keywords), VirtualArray)
        results = flattened(result := call())
        made_by = block_values.PublicCall(
            block_values.name_of(name, arguments), [*{id(x): x for x in inputs}.values()]
        )
        for own in results:
            self._calls.setdefault(id(own), (own, made_by))
        if made_by.name in WITH_STATE:
            self.with_state += [array for array in results if isinstance(array, VirtualArray)]
        if all(id(array) in self._by_id for array in inputs):
            given, keywords = nested.fill(with_holes, *map(self.of, inputs))
            with suppress(Exception):  # Whoever asks for the shadow finds none, and judges by that.
                shadows = flattened(self._context.run(public_call(call.func), *given, **keywords))
                for own, shadow in zip(results, shadows, strict=True):
                    self._by_id.setdefault(id(own), (own, shadow))
        return result
