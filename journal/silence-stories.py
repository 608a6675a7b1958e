"""Plays the simulator's stories of late workers, and prints what each costs. `patience.md` has the results.

Run it from the root of a checkout, with `PYTHONPATH=.`. Words on the command line choose stories by name.
"""

import random
import sys
from itertools import pairwise
from multiprocessing import Pool

from tailrace.scheduler.phases import Running
from tests.simulated.story import Story

SPAN_S = 40


def starve(story, node, turn_s, until, chance):
    """The worker gets one tick after each turn. With a `chance`, their lengths vary by half."""
    world = story.world

    def begin():
        if world.now < until:
            node.paused = node.is_busy = True
            world.after(turn_s * (chance.uniform(0.5, 1.5) if chance else 1), end)

    def end():
        node.is_busy = False
        world.resume(node)
        world.after(0.1, begin)

    world.after(chance.uniform(0, 0.3) if chance else 0, begin)


def pause_and_return(story, nodes):
    for node in nodes:
        node.paused = True
    story.world.run(10)
    for node in nodes:
        story.world.resume(node)
    scheduler, count = story.scheduler, len(story.cluster.workers)
    story.world.run(
        20, lambda: len(scheduler.placement.members) == count and type(scheduler.phase) is Running
    )


def play(name, workers, machines, turns, seed):
    """`turns` has the length of a turn on each of the first machines."""
    story, chance = Story(workers=workers, machines=machines, has_stand_ins=True), random.Random(seed)
    world, scheduler = story.world, story.scheduler
    world.run(2)
    turn_of = {f"machine{number}": turn_s for number, turn_s in enumerate(turns) if turn_s}
    late = [node for node in story.cluster.workers if node.machine.member.machine in turn_of]
    if name.startswith("7461"):
        pause_and_return(story, late)
    epochs, evictions, first = scheduler.epochs, scheduler.membership.evictions, story.simulation.position
    began = world.now
    for node in late:
        starve(story, node, turn_of[node.machine.member.machine], began + SPAN_S, seed and chance)
    if "crash" in name:
        world.after(10, world.kill, story.cluster.workers[-1])
    seen, times = len(story.results), [began]
    while world.now < began + SPAN_S:
        world.run(0.1)
        times += [world.now] * any(got.status == "ok" for got in story.results[seen:])
        seen = len(story.results)
    last, gap_s = story.simulation.position, max(b - a for a, b in pairwise([*times, world.now]))
    epochs, evictions = scheduler.epochs - epochs, scheduler.membership.evictions - evictions
    world.run(25)
    computed = sum(got.status == "ok" and first <= got.step < last for got in story.results)
    return epochs, evictions, round(100 * computed / (last - first)), round(gap_s, 1)


STORIES = [
    *((f"6721: all 8 are late, {s} s", 8, 4, [s] * 4) for s in (0.3, 1, 2, 5)),
    ("6721: all 8 are late, unevenly", 8, 4, [2, 1, 0.5, 0.3]),
    ("6721: all 8 are late, 2 s, and a crash", 8, 4, [2] * 4),
    ("6721: all 3 on one machine, 2 s", 3, 1, [2]),
    *((f"7160: one of 3 is late, {s} s", 3, 3, [s]) for s in (0.3, 1, 1.9, 8)),
    *((f"7160: 2 machines of 8, {s} s", 8, 8, [0, s, s]) for s in (3, 8)),
    ("7461: late on its return, 16 s", 4, 2, [0, 16]),
    ("7461: late on its return, 4 s", 4, 2, [0, 4]),
    *((f"8030: 3 of 5 are late, {s} s", 5, 5, [0, 0, s, s, s]) for s in (3, 16)),
]

if __name__ == "__main__":
    print("| Story | Epochs | Evictions | Steps computed, % | Longest gap, s |")
    with Pool(4) as pool:
        chosen = [
            story for story in STORIES if not sys.argv[1:] or any(word in story[0] for word in sys.argv[1:])
        ]
        pending = [pool.starmap_async(play, [(*story, seed) for seed in range(3)]) for story in chosen]
        for story, runs in zip(chosen, pending, strict=True):
            columns = (", ".join(map(str, column)) for column in zip(*runs.get(), strict=True))
            print("", story[0], *columns, "", sep=" | ", flush=True)
