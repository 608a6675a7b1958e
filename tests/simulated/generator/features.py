"""The features that a seed switches on and off, and the random numbers of each part of its story."""

import random

CHANCES = {
    "legs": 0.7,
    "restarts": 0.7,
    "rollbacks": 0.6,
    "trials": 0.5,
    "mistakes": 0.5,
    "names": 0.4,
    "follows": 0.5,
    "forgets": 0.3,
    "kills": 0.6,
    "keep": 0.5,
    "new-clusters": 0.5,
    "priorities": 0.6,
    "dicts": 0.4,
    "visitors": 0.5,
    "particles": 0.25,
    "streams": 0.3,
    "replacements": 0.5,
    "slow-starts": 0.6,
    "overload": 0.3,
    "large-programs": 0.2,
    "faults": 0.8,
    "outages": 0.4,
    "stand-ins": 0.5,
    "racks": 0.25,
    "maintenance": 0.3,
    "late-links": 0.6,
    "failing-log": 0.2,
    "sums": 0.5,
}
"""How likely a seed is to have each feature. tests/README.md says what they do."""


def features_of(seed):
    """Each feature has a draw of its own, so a new one changes no other's."""
    return frozenset(name for name, chance in CHANCES.items() if numbers(seed, name).random() < chance)


def numbers(seed, part):
    """Each part of the story has its own generator, and so does much the same once another is left out."""
    return random.Random(f"{seed} {part}")
