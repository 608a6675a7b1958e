"""The digests that Tailrace 0.5.0 and 0.6.0 made, by which their states and rows are known again."""

import os
from collections.abc import Iterable
from dataclasses import MISSING, is_dataclass
from types import CodeType, FunctionType
from typing import Any

from tailrace.campaign.identity import unread_in_0_6
from tailrace.campaign.identity.digests import Digests, is_own_class
from tailrace.campaign.identity.sources import Text
from tailrace.executor.namespaces import nested_code


class _EarlierDigests(Digests):
    def _counted(self, code: CodeType, variables: dict[str, Any]) -> dict[str, Any]:
        """They counted the environment variables whose names a function held."""
        codes = list(nested_code(code))
        if not any({"environ", "getenv"} & {*inner.co_names} for inner in codes):
            return variables
        held = [*variables.values(), *(constant for inner in codes for constant in inner.co_consts)]
        names = os.environ.keys() & {value for value in held if type(value) is str}
        return variables | {f"${name}": os.environ[name] for name in sorted(names)}

    def _attributes(self, attributes: dict[Any, Any]) -> dict[Any, Any]:
        return self._units_and_numbers(attributes)

    def _other_labels(self, array: Any) -> Iterable[Any]:
        return ()

    def _searched(self, function: FunctionType) -> dict[str, Any]:
        return {}

    def _parts_of_transient(self, value: Any) -> Iterable[Any] | None:
        return None

    def _parts_of_compiled(self, value: Any) -> Iterable[Any] | None:
        return None

    def _without_place(self, text: str) -> str:
        return text

    def _without_random_ids(self, value: Any, state: Any) -> Any:
        return state


class DigestsOf050(_EarlierDigests):
    """These varied with the versions of NumPy and Python."""

    def _steady_name(self, item: Any) -> str:
        return ""

    def _digest_of(self, text: Text) -> str:
        return text.digest_in_0_5


class DigestsOf060(_EarlierDigests):
    def _counted(self, code: CodeType, variables: dict[str, Any]) -> dict[str, Any]:
        uses = self.texts[code].unread_in_0_6 if code in self.texts else {}
        counted = super()._counted(code, variables).items()
        return {
            name: unread_in_0_6.stand_in(value, uses.get(name)) for name, value in counted if name != "$_"
        }


class DigestsOf060WithImports(DigestsOf060):
    """The workers imported a program's helpers, so their dataclasses had the true `MISSING`, and no copy."""

    def _parts_of_code(self, value: Any) -> Iterable[Any]:
        parts = super()._parts_of_code(value)
        if not (is_own_class(value) and is_dataclass(value)) or value.__module__ in (
            "__main__",
            "<run_path>",
        ):
            return parts
        *others, defaults = parts
        return *others, [[MISSING if type(x) is type(MISSING) else x for x in field] for field in defaults]


EARLIER_DIGESTS = DigestsOf060, DigestsOf060WithImports, DigestsOf050
