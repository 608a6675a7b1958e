"""A small campaign with a directory, which a test steers by hand."""

from tests.simulated.campaign import LENGTH, Campaign, Edition, HeadReader, Run, expected, named_gaps
from tests.simulated.scenario import LONG_S

NAMES = ("chunked", "total")


class Kept(Campaign):
    """A recipe whose states have been saved after step 7."""

    def __init__(self, path):
        super().__init__(0)
        self.world.task_s, self.world.delay_s, self.path = 0.001, 0.0005, path
        self.propose(Edition())
        self.weights = {}
        self.begin("first", 0)
        self.put_until(8)
        self.save()
        self.old = list(self.cluster.workers)

    def begin(self, name, first_step):
        self.run = Run(self.world, name, first_step, 0.2, edges=[0, 5, LENGTH])
        assert self.world.run(LONG_S, self.run.is_admitted)

    def put_until(self, stop):
        self.run.stop = stop
        self.run.put()
        assert self.world.run(LONG_S, lambda: self.run.position == stop)
        self.world.run(1)
        self.weights |= self.run.weights

    def replace_workers(self):
        for _ in self.old:
            self.cluster.add_worker()

    def check(self, first_step, lacking, missed=()):
        """Each step from the first has its value, and that lacks only these earlier steps, and names them.

        The `missed` steps have no result, but are in the later values.
        """
        self.run.end(killed=False)
        for name in NAMES:
            pipeline = self.placement.jobs[-1].by_name()[name].id
            reader = self.world.start(f"reader of {name}", HeadReader(self.world, pipeline, name)).machine
            assert self.world.run(LONG_S, lambda reader=reader: reader.done)
            results = [got for got in reader.reading.results if got.step >= first_step]
            assert [(got.step, got.status) for got in results] == [
                (step, "ok") for step in range(first_step, self.run.position) if step not in missed
            ]
            assert set(missed) <= set(reader.reading.missed)
            for got in results:
                weights = [self.weights[step] for step in range(got.step + 1) if step not in lacking]
                assert (got.value, named_gaps(got.reason)) == (expected(name, weights, Edition()), {*lacking})
