"""Copies a function under `functools.cache` or `lru_cache` with its entries, which may hold settings."""

import gc
from collections.abc import Callable, Hashable
from functools import cache, cached_property, lru_cache
from typing import Any, NamedTuple

CACHE: Any = type(cache(abs))
_OF_THE_CACHE_ITSELF = "cache_parameters", "cache_clear", "_inherited"


class CacheEntry(NamedTuple):
    arguments: tuple[Any, ...]
    keywords: tuple[tuple[str, Any], ...]
    result: Any


def keys_and_results(wrapper: Any) -> tuple[list[Any], list[Any]]:
    """Python has no public way to list them, but shows them to its garbage collector."""
    parts, (_, _, maxsize, count) = gc.get_referents(wrapper), wrapper.cache_info()
    if maxsize is None:
        table = next(part for part in parts if type(part) is dict and part is not vars(wrapper))
        return [*table], [*table.values()]
    # After its own class, a bounded cache shows the key, the result and the class of each link.
    return parts[1 : 3 * count : 3], parts[2 : 3 * count : 3]


def entries_of(wrapper: Any) -> list[CacheEntry]:
    pairs = zip(*keys_and_results(wrapper), strict=True)
    mark = next(part for part in reversed(gc.get_referents(wrapper)) if type(part) is object)
    is_typed = wrapper.cache_parameters()["typed"]
    inherited = wrapper._inherited.waiting.values() if hasattr(wrapper, "_inherited") else ()
    return [*inherited, *(_entry(key, result, mark, is_typed) for key, result in pairs)]


def _entry(key: Any, result: Any, mark: object, is_typed: bool) -> CacheEntry:
    """A key has the arguments, then any keywords behind a mark, and then all their types if those count."""
    items = key if type(key) is tuple else (key,)
    count = next((place for place, item in enumerate(items) if item is mark), None)
    if count is None:
        return CacheEntry(items[: len(items) // 2] if is_typed else items, (), result)
    named = items[count + 1 :]
    if is_typed:
        named = named[: (len(named) - count) // 3 * 2]
    return CacheEntry(items[:count], tuple(zip(named[::2], named[1::2], strict=True)), result)


def reduce(wrapper: Any, can_be_copied: Callable[[Any], bool]) -> tuple[Any, ...]:
    """An entry that cannot be copied, such as a factorisation, is computed again where it is needed."""
    attributes = {name: value for name, value in vars(wrapper).items() if name not in _OF_THE_CACHE_ITSELF}
    entries = [*filter(can_be_copied, map(tuple, entries_of(wrapper)))]
    return new_cache, (wrapper.cache_parameters(),), (attributes, entries), None, None, fill_cache


class _Inherited:
    """Answers a cache's misses from the original's entries, since Python cannot fill a cache from outside."""

    def __init__(self, parameters: dict[str, Any]) -> None:
        self._is_typed = parameters["typed"]
        self.entries: list[CacheEntry] = []
        self.wrapper: Any = lru_cache(**parameters)(self._answer)

    @cached_property
    def waiting(self) -> dict[Hashable, CacheEntry]:
        """It is made at the first call, since arguments may have no hash until the whole pickle is loaded."""
        return {self._key(entry.arguments, entry.keywords): entry for entry in self.entries}

    def _key(self, arguments: tuple[Any, ...], keywords: tuple[tuple[str, Any], ...]) -> Hashable:
        values = *arguments, *(value for _, value in keywords)
        return arguments, keywords, self._is_typed and tuple(map(type, values))

    def _answer(self, /, *arguments: Any, **keywords: Any) -> Any:
        if entry := self.waiting.pop(self._key(arguments, tuple(keywords.items())), None):
            return entry.result
        return self.wrapper.__wrapped__(*arguments, **keywords)

    def clear(self) -> None:
        self.waiting.clear()
        CACHE.cache_clear(self.wrapper)


def new_cache(parameters: dict[str, Any]) -> Any:
    """Saved states may name this function and `fill_cache`, so both must keep their names."""
    inherited = _Inherited(parameters)
    vars(inherited.wrapper).update(_inherited=inherited, cache_clear=inherited.clear)
    return inherited.wrapper


def fill_cache(wrapper: Any, state: tuple[dict[str, Any], list[Any]]) -> None:
    attributes, entries = state
    vars(wrapper).update(attributes)
    wrapper._inherited.entries = [*map(CacheEntry._make, entries)]
