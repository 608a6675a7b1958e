"""Carries the pins of an analysis' imports from one leg of a run to the next. See `restarts.import_pins`."""

from functools import reduce

from tailrace.protocol.control.placement import Campaign, Pipeline
from tailrace.protocol.restarts import import_pins
from tailrace.scheduler.jobs.registry import JobRegistry


def pins_for(registry: JobRegistry, campaign: Campaign, leg: str, pipeline: Pipeline) -> bytes:
    """Those of its analyses in the earlier legs, where they may have shared other pipelines."""
    names = set(pipeline.sharers or [pipeline.name])
    jobs = filter(None, (registry.jobs.get(span.job) for span in campaign.earlier_legs(leg)))
    earlier = (old for job in jobs for old in job.pipelines if names.intersection(old.sharers or [old.name]))
    watermarks = map(registry.admission.run_state.watermark_of, earlier)
    return reduce(import_pins.merged, (watermark.imports for watermark in watermarks), b"")
