"""Between a store and an executor.

A message may come with a payload of bytes, which the store never looks into. After `Load`, inputs
come in any order: a piece, timestamp, value or carry may precede its step's `Begin`, and may come twice.
The first one counts. Only a state's blobs have a fixed place: right before its `Carry` or `Carried`.

All of this holds for each pipeline by itself. An engine runs several, and `Seat` says which one is meant.
"""

from collections.abc import Iterable
from typing import Literal, TypeAlias

from tailrace.protocol.arrays.shifts import Shift
from tailrace.protocol.control.jobs import COORDINATOR, Part, Timestamp
from tailrace.protocol.control.placement import places_of
from tailrace.protocol.control.steering import Numbers
from tailrace.protocol.state.fresh_copies import Copies
from tailrace.protocol.state_machine import Message
from tailrace.protocol.wire.states import Blob, Listed, Recipe

ONLY_SEAT = 0
"""The seat of a pipeline that has its executor to itself. An engine's seats are numbered from 1."""
MOST_SEATS = 4096
DEPOSIT_BYTES = 1 << 20
"""A state or a shard of this size is written straight into the store's shared memory."""


class Seat(Message):
    """The messages that follow in the same direction are for this seat's pipeline, or from it."""

    number: int


class Leave(Message):
    """From the store: forget the seat's pipeline. From an engine: its steps are long, so run it apart."""


class ProgramTable(Message):
    """Payload: a table of the program that the next `Load` brings."""

    number: int


class Load(Message):
    """Forget all steps and inputs, and take on the tasks of some partitions. Payload: the program.

    If those are the built-in tasks that it has already, the executor keeps them, bound to their kernels.
    """

    epoch: int
    worker: int
    primaries: list[int]
    """The worker of each partition, with COORDINATOR's last, so that `primaries[partition]` always works."""
    static_step: int
    """The step number under which the pieces of static arrays arrive."""
    result_bytes: int = 0
    """How much of each step's result the plan of memory has made room for."""
    spare_bytes: int = 0
    """This executor's part of the workers' memory for results. Steps may emit that much beyond the plan."""
    observed_tasks: bytes = b""
    """As in `StateMap`."""
    callers: list[int] = []
    """The workers that make the program's concurrent calls. Without any, those are ordinary tasks."""
    is_caller: bool = False
    """Whether this executor makes such calls, and nothing else."""
    name: str = ""
    """The name that the process takes, so that `top` and `perf` tell the executors apart."""
    pipeline: int = 0

    @property
    def partitions(self) -> list[int]:
        """Those whose tasks the executor takes on."""
        if self.is_caller:
            return [COORDINATOR]
        last = len(self.primaries) - 1
        return [COORDINATOR if place == last else place for place in places_of(self.worker, self.primaries)]

    def other_workers(self, partitions: Iterable[int]) -> set[int]:
        return {self.primaries[partition] for partition in partitions} - {self.worker}


class Pins(Message):
    """The `imports` of the analysis' latest watermark. They come after `Load`, and whenever they grow."""

    imports: bytes


class Begin(Message):
    """Run a step. `window` has the earlier used steps, latest first: fewer than `depth` in warm-up."""

    step: int
    window: list[int]


class Arrived(Message):
    """One tile of a rank's piece. Payload: its bytes, read-only, and valid until `Retain` drops the step."""

    step: int
    rank: int
    parts: list[Part]
    tile: int = 0
    """Tells the tiles of one rank's step apart. Those that one analysis is given never overlap."""
    tiles: int = 1
    """How many of them this analysis needs."""
    seats: list[tuple[int, int]] = []
    """If there are any, the tile is for all of these, whichever `Seat` came last. Each has its `tiles`."""
    landing: int = 0
    """The number of the `Landing` in which these very bytes have come, if there was one."""


class Landing(Message):
    """A tile that may soon arrive. Payload: its buffer, which is being filled with unchecked bytes."""

    tile: Arrived
    progress: int
    """The offset in the shared memory of an int64: how many bytes have landed, or -1 if they are void."""


class Carry(Message):
    """The states that some partitions start `step` from. Payload: their packed parts, empty at the start.

    Their blobs are read-only, and valid until `Retain` drops the step.
    """

    step: int
    states: list[Listed]
    again: bool = False
    """They are those that this executor emitted for the latest step. So only that step's blobs are sent."""
    afresh: list[int] = []
    """The numbers of the slots that are to start from their initial values all the same."""


class Retain(Message):
    """Steps before `first` are settled: abandon them. Of their pieces and timestamps keep only `lagged`."""

    first: int
    lagged: list[int]


class Value(Message):
    """Payload: intermediate results. One executor emits it, and that of `worker` receives it."""

    epoch: int
    step: int
    worker: int
    is_for_caller: bool = False


class Loaded(Message):
    """Answers `Load`. An error (a missing module, say) means that this executor can run nothing."""

    epoch: int
    error: str = ""


class Carried(Message):
    """Payload: some partitions' states after `step`. Each that has state is listed once, in warm-up too."""

    epoch: int
    step: int
    states: list[Listed]
    """The blobs that this step has added have been sent. The others came with its `Carry`."""


class ShardMade(Message):
    """Payload: a partition's shard of a captured array.

    Each such partition emits one before the step can be "ok".
    """

    epoch: int
    step: int
    partition: int
    time: float
    parts: list[Part]
    shift: Shift = ()


class Outcome(Message):
    """How a step ended. Any executor may report a failure; the rest come from the COORDINATOR's.

    "ok" and "warmup" mean that every partition has made its `Carried`. Payload: the pickled value, if ok.
    """

    epoch: int
    step: int
    status: Literal["ok", "warmup", "failed"]
    reason: str = ""
    numbers: Numbers | None = None
    """The value once more, for a store that has to act on it."""
    is_behind: bool = False
    """Whether the step failed because its time is before the latest that the carried state has taken in."""
    reads: bytes = b""
    """What the observed tasks of all partitions have read so far, packed as in `restarts.reads`."""
    imports: bytes = b""
    """What the imports of the step's executors have read. See `restarts.import_pins`."""
    copies: Copies | None = None
    """How the copies stand of the analyst's functions that the step's executors have called."""


class Finished(Message):
    """This executor has emitted all that it will for the step."""

    epoch: int
    step: int


class Borrow(Message):
    """Asks for room for the temporary values of the next batch of tasks, and waits for `Lent`."""

    step: int
    size_bytes: int | None
    """None if no step has shown yet how much that is."""
    seat: int = ONLY_SEAT


class Lent(Message):
    """Answers `Borrow`."""


class Repaid(Message):
    """The batch has ended."""

    next_bytes: int | None = 0
    """What its next batch will borrow. It is None during the first step, whose peak is not known."""


class Allocate(Message):
    """Asks for buffers in the store's shared memory for some large payloads, and waits for `Allocated`."""

    sizes_bytes: list[int]


class Allocated(Message):
    offsets: list[int]
    """Where to write each payload. INLINE means that it has to go through the socket after all."""


class Ingredient(Message):
    """Payload: a blob for the next `Rebuild`, read-only."""


class Rebuilt(Message):
    """Payload: a blob of another worker's state, of which this worker keeps the second copy."""

    order: int
    pipeline: int
    step: int
    partition: int


class Rebuild(Message):
    """Compute a blob from the ingredients that have just come, and send it with this answer."""

    recipe: Recipe
    answer: Rebuilt


Input: TypeAlias = ProgramTable | Load | Pins | Begin | Arrived | Timestamp | Blob | Carry | Retain | Value
Output: TypeAlias = Loaded | Value | Blob | Carried | ShardMade | Outcome | Finished
AboutSeats: TypeAlias = Seat | Leave
AboutRebuilding: TypeAlias = Ingredient | Rebuild | Rebuilt
"""These belong to no seat, and do not reach a runner."""
AboutMemory: TypeAlias = Landing | Borrow | Lent | Repaid | Allocate | Allocated
"""These pass between the two processes, and reach neither the runner nor the store's state machine."""
