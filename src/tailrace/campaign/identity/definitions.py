"""What each virtual array of a recipe computes, as the public calls that built it.

A definition holds the names of those calls and the digests of their arguments. So it depends neither on the
decomposition nor on how Tailrace implements the calls. It is made when the call is, since the recipe may go
on to change a variable that an argument uses.
"""

from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from inspect import BoundArguments, Parameter
from operator import attrgetter
from typing import Any, NamedTuple

from tailrace.campaign.identity import block_values
from tailrace.campaign.identity.digests import Digests, Texts, digest
from tailrace.executor.copies.installed import library_options
from tailrace.graph import VirtualArray
from tailrace.graph.api.particles import VirtualParticles
from tailrace.graph.api.reactions import Reaction
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.state.public_calls import flattened

WITH_STATE = dict.fromkeys(["scan", "time_average", "time_statistics", "spectrum"], tuple[str, ...]()) | {
    "incremental_pca": ("components", "thin", "method")
}
"""The calls that carry state, each with the parameters that only say what is published of it, or how."""
LOOKING_BACK = {"lag", "window", "derivative"}
RUN_IN_STEPS = {"apply", "map_blocks"}
"""The calls whose functions do their work in each step, and not while the recipe is traced."""
WITH_FUNCTIONS = {*RUN_IN_STEPS, "map", "scan"}
WITHOUT_COLUMNS = {"__getitem__", "count", "time"}
"""Any other call that is given particles uses all of their chosen columns, in their order."""


@dataclass(frozen=True)
class Definition:
    exact: str
    """A digest of all the calls behind a value."""
    declared: str
    """Like `exact`, except that a `version=` stands for its call and for all before it."""
    doubt: str = ""
    """Why `declared` serves on this cluster alone, if it does."""
    states: Mapping[int, "Definition"] = field(default_factory=dict)
    """The definitions of the states behind the value, by numbers that rise in the order of their calls."""
    is_versioned: bool = False
    classes: tuple[type, ...] = ()
    """The classes behind it, other than those of libraries."""
    reads: frozenset[bytes] = frozenset()
    """What was read while the calls were made that `declared` stands for, packed for each call."""
    modules: frozenset[str] = frozenset()
    variables: frozenset[tuple[str, str]] = frozenset()
    looked_up: frozenset[str] = frozenset()
    """These three are as in `Digests`, for the same calls."""
    fed_by: str = ""
    """The exact digest of the virtual arrays that its call was given."""
    order: Mapping[int, tuple[str, ...]] = field(default_factory=dict)
    """As `states`, with those that a `version=` hides: their `exact`, `fed_by` and a digest of the rest."""
    uses: tuple["Definition", ...] = field(default=(), repr=False, compare=False)
    """For a call, the virtual arrays that it was given, and for an array, the call that made it."""
    lags: tuple[str, ...] = ()
    """The exact digests of the calls behind it that look back, as they come in its expression."""
    called: str = ""
    """For an array, the name of its call, as in `block_values`."""

    def wiring(self) -> str:
        """A digest of where it uses which of several calls that are alike, which `exact` does not show."""
        numbers: dict[int, int] = {}
        alike, uses, stack = Counter[str](), [], [self]
        while stack:
            if id(node := stack.pop()) not in numbers:
                numbers[id(node)] = alike[node.exact]
                alike[node.exact] += 1
                stack += node.uses
            uses.append((node.exact, numbers[id(node)]))
        return digest([use for use in uses if alike[use[0]] > 1])


class _DigestedCall(NamedTuple):
    digest: str
    arguments: Digests
    """It has met all of the arguments."""
    inputs: list[Definition]
    """The definitions of the virtual arrays among the arguments."""
    doubt: str


class Definitions:
    """Observes a recipe's public calls."""

    def __init__(
        self,
        digests: type[Digests],
        texts: Texts,
        cluster: int,
        submission: int,
        take_reads: Callable[[], bytes],
    ) -> None:
        """What cannot be compared for certain is tied to the `cluster`, or else to this `submission`.

        `take_reads` gives what has been read since it was last called.
        """
        self._digests, self._texts, self._cluster, self._take_reads = digests, texts, cluster, take_reads
        self.modules: set[str] = set()
        """As in `Digests`, for all calls."""
        self.may_show_blocks = False
        """Whether a call may have given an array whose shape tells the recipe of the ranks' blocks."""
        self._made: dict[int, tuple[Any, Definition]] = {}
        """By `id`: each result, which is kept alive so that no other takes its id, and its definition."""
        unknown = digest("unknown", submission)
        doubt = "it makes an array by other means than Tailrace's public functions"
        self._unknown = Definition(unknown, unknown, doubt, {-1: Definition(unknown, unknown, doubt)})

    def of(self, x: VirtualArray | Reaction) -> Definition:
        return self._made[id(x)][1] if id(x) in self._made else self._unknown

    def calls(self) -> block_values.Calls:
        arrays = {id(definition): x for x, definition in self._made.values()}
        return {
            id(x): block_values.PublicCall(made.called, [arrays[id(n)] for n in call.uses if id(n) in arrays])
            for x, made in self._made.values()
            for call in made.uses
        }

    def after_recipe(self, x: VirtualArray | Reaction) -> Definition:
        """The definition of `x` once the recipe has returned. Only earlier releases added to it then."""

        def completed(made: Definition) -> Definition:
            if not (added := self._digests(self._texts).added_after_recipe(made.classes)):
                return made
            declared = made.declared if made.is_versioned else digest(made.declared, added, None)
            return replace(made, exact=digest(made.exact, added), declared=declared)

        whole = self.of(x)
        return replace(completed(whole), states={n: completed(state) for n, state in whole.states.items()})

    def add_source(self, x: VirtualArray, layout: Layout) -> str:
        """Returns a digest of all that a recipe can see of the array.

        Particles are defined without their columns, so that a state outlives a change of the unread ones.
        """
        facts = layout.name, layout.shape, x.dtype, layout.static, layout.every, layout.labels
        own = Digests({}).of((layout.name, layout.every) if layout.columns else facts)
        self._made[id(x)] = x, Definition(own, own)
        return digest(own, repr(layout.columns)) if layout.columns else own

    def __call__(self, name: str, arguments: BoundArguments, call: Callable[[], Any]) -> Any:
        given = _given(name, arguments)
        self.may_show_blocks |= name == "map" or (name == "map_blocks" and "chunks" in given)
        called = block_values.name_of(name, arguments)
        version = given.pop("version", None) if called in WITH_STATE else None
        if name == "apply":
            given.pop("concurrent", None)  # It changes no value.
        made = self._define(name, given, version)
        state, states, order = None, dict(made.states), dict(made.order)
        if called in WITH_STATE:
            own = {key: value for key, value in given.items() if key not in WITH_STATE[called]}
            state = made if len(own) == len(given) else self._define(name, own, version)
            order[len(self._made)] = state.exact, made.fed_by, self._digest(name, own, lambda _: "").digest
        # The call may run the analyst's function, as `map` does. What that reads is in none of its arguments.
        self._take_reads()
        result = call()
        reads = {self._take_reads()} - {b""} if version is None else set()
        if state:
            states[len(self._made)] = replace(state, reads=state.reads | reads)
        for number, x in enumerate(flattened(result)):
            if isinstance(x, VirtualArray | Reaction):
                exact = digest(made.exact, number)
                definition = replace(
                    made,
                    exact=exact,
                    declared=digest(made.declared, number),
                    states=states,
                    order=order,
                    uses=(made,),
                    called=called,
                    is_versioned=False,
                    reads=made.reads | reads,
                )
                self._made.setdefault(id(x), (x, definition))
        return result

    def _define(self, name: str, given: Mapping[Any, Any], version: object) -> Definition:
        exact = declared = self._digest(name, given, attrgetter("exact"))
        inputs, met = exact.inputs, exact.arguments
        self.modules |= met.modules
        lags = [lag for x in inputs for lag in x.lags] + [exact.digest] * (name in LOOKING_BACK)
        versioned = Definition(
            exact.digest,
            digest("version", version),
            is_versioned=True,
            classes=tuple(dict.fromkeys([*met.classes, *(kind for x in inputs for kind in x.classes)])),
            fed_by=digest(*(x.exact for x in inputs)),
            order={number: call for x in inputs for number, call in x.order.items()},
            uses=tuple(inputs),
            lags=tuple(dict.fromkeys(lags)),
        )
        if version is not None:
            return versioned
        if any(x.exact != x.declared for x in inputs):
            declared = self._digest(name, given, attrgetter("declared"))
        return replace(
            versioned,
            declared=declared.digest,
            doubt=declared.doubt,
            states={number: state for x in inputs for number, state in x.states.items()},
            is_versioned=False,
            reads=frozenset().union(*(x.reads for x in inputs)),
            modules=frozenset(met.modules).union(*(x.modules for x in inputs)),
            looked_up=frozenset(met.looked_up).union(*(x.looked_up for x in inputs)),
            variables=met.variables().union(*(x.variables for x in inputs)),
        )

    def _digest(
        self, name: str, given: Mapping[Any, Any], of_input: Callable[[Definition], str]
    ) -> _DigestedCall:
        """`of_input` says by which of its digests a virtual array counts, if by any."""
        inputs: list[Definition] = []

        def of_virtual(x: VirtualArray) -> str:
            inputs.append(self.of(x))
            if isinstance(x, VirtualParticles) and name not in WITHOUT_COLUMNS:
                return digest(of_input(inputs[-1]), x.columns)
            return of_input(inputs[-1])

        arguments = self._digests(self._texts, of_virtual)
        arguments.is_for_steps = name in RUN_IN_STEPS
        arguments.has_functions = name in WITH_FUNCTIONS
        found = arguments.of(dict(given))
        counts_options = arguments.has_functions and arguments.has_details  # None did up to format 4.
        if counts_options and (options := library_options.of_arithmetic(arguments.modules)):
            found = digest(found, options)
        doubt = arguments.doubt or next((x.doubt for x in inputs if x.doubt and of_input(x)), "")
        return _DigestedCall(digest(name, found, self._cluster if doubt else None), arguments, inputs, doubt)


def _given(name: str, arguments: BoundArguments) -> dict[Any, Any]:
    """The arguments that differ from their defaults, so that a new parameter changes no definition.

    The first goes by its place, and so do all of a method such as `__getitem__`, whose names are not public.
    """
    given: dict[Any, Any] = {}
    for place, (key, value) in enumerate(arguments.arguments.items()):
        parameter = arguments.signature.parameters[key]
        if (name, place) == ("__array_function__", 2):  # NumPy lists the arguments' classes here.
            continue
        if not place or name.startswith("__") or parameter.kind is Parameter.VAR_POSITIONAL:
            given[place] = value
        elif parameter.kind is Parameter.VAR_KEYWORD:
            given |= dict(sorted(value.items()))
        elif not (type(value) is type(parameter.default) and value == parameter.default):
            given[key] = value
    return given
