"""A recipe on its way to the workers. `tailrace submit` only passes it on, so this does not import Dask."""

import hashlib
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import TYPE_CHECKING, NamedTuple, TypeAlias

from tailrace.campaign.recipe_modules import OpenRecipe, pack_recipe
from tailrace.executor import bytecode
from tailrace.executor.copies.installed.named_files import Headers, NamedFiles
from tailrace.protocol import pythons
from tailrace.protocol.state.snapshots import Named

if TYPE_CHECKING:
    from tailrace.campaign.identity.digests import Texts
    from tailrace.graph import Analysis, VirtualArray

Recipe: TypeAlias = Callable[[Mapping[str, "VirtualArray"]], Mapping[str, "Analysis"]]


class RecipeCopy(NamedTuple):
    """A recipe's function with its variables, as one run of its file or its program has left them."""

    pickled: bytes
    texts: "Texts"
    inputs: str = ""
    """A digest of the file's text and of all that it has read. Empty if those are not known."""
    headers: Headers = Headers()

    @classmethod
    def of(cls, recipe: Recipe) -> "RecipeCopy":
        from tailrace.campaign.identity.digests import texts_behind

        pickled = pack_recipe(recipe, files := NamedFiles())
        return cls(pickled, texts_behind(recipe), headers=files.headers())


@dataclass(frozen=True)
class Submitted:
    """What travels to the workers. Only `present` is ever compiled, and the rest helps to know it again."""

    present: RecipeCopy
    text: str = ""
    """The digest of its file, if it came from one."""
    repeated: RecipeCopy | None = None
    """What a second run of the file gave, if that was something else."""
    before_edit: tuple[RecipeCopy, ...] = ()
    """What the earlier texts of the file give here and now."""
    as_before: tuple[RecipeCopy, ...] = ()
    """What the file gives if it is run and copied as earlier releases did."""
    recorded: Mapping[str, Named] | None = None
    """If it is recorded: the definition in the latest row of each analysis."""

    def digest(self) -> str:
        """Tells whether two submits are of the same code. The same text may be another on another Python."""
        origin = f"{pythons.VERSION} {self.text} {self.present.inputs}"
        return hashlib.sha256(origin.encode() + self.present.pickled).hexdigest()[:32]

    def __call__(self, arrays: Mapping[str, "VirtualArray"]) -> Mapping[str, "Analysis"]:
        """So it serves wherever a recipe does."""
        analyses: Mapping[str, Analysis] = OpenRecipe(self.present.pickled).run(arrays)
        return analyses


def of(recipe: Recipe) -> Submitted:
    return recipe if isinstance(recipe, Submitted) else Submitted(RecipeCopy.of(recipe))


def pack(recipe: Recipe) -> bytes:
    return bytecode.dumps(of(recipe))
