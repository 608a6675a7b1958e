"""Second copies move to another machine between runs too."""

from tests.simulated.placement.test_machines import status
from tests.simulated.story import SIZE, Story


def test_copies_that_a_large_job_brought_together_move_apart_once_it_has_ended_with_its_run():
    story = Story(workers=2, machines=1)
    large_machine = list(story.cluster.workers)
    story.cluster.add_worker(130 << 20, "small")
    assert story.world.run(5, lambda: len(story.scheduler.placement.members) == 3)
    story.cluster.submit(200, SIZE, ("chunked", "change", "rare", "corner", "recent", "peaks"))
    story.world.run(5)
    assert status(story)[1].endswith("have too little memory")
    assert story.finish() == []
    story.world.run(5)
    for node in large_machine:
        story.world.kill(node)
    (late,) = story.cluster.read(100, ("total",), "late")
    assert story.world.run(20, lambda: late.done)
    assert [got.value for got in late.reading.results] == [got.value for got in story.results]
