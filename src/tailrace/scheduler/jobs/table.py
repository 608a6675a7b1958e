"""The jobs and the recipes that the placement lists."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Literal

from msgspec.structs import replace

from tailrace.protocol.control.placement import Attempt, Campaign, JobEntry, Pipeline, Placement
from tailrace.protocol.state import legs
from tailrace.protocol.state.snapshots import History, Snapshot

NUMBER_TAKEN = "its number is taken. Submit it again."
NAME_TAKEN = "a job of that name is running. Cancel it, choose another name, or pass replace=True."
"""The refusals that recipes and plain jobs have in common."""


class JobTable:
    """Every change goes through this class, which counts it. So none can stay unknown to the workers."""

    def __init__(self, placement: Placement) -> None:
        self._jobs = {job.id: job for job in placement.jobs}
        self._campaigns = {campaign.id: campaign for campaign in placement.campaigns}
        self._revision = placement.revision

    @property
    def jobs(self) -> Mapping[int, JobEntry]:
        """A job moves to the end when it stops, so that the longest stopped is forgotten first."""
        return self._jobs

    @property
    def campaigns(self) -> Mapping[int, Campaign]:
        return self._campaigns

    @property
    def revision(self) -> int:
        return self._revision

    def active_campaign(self, name: str) -> Campaign | None:
        return next((c for c in self._campaigns.values() if c.name == name and c.is_active), None)

    def unrecorded_jobs(self) -> set[int]:
        """The jobs that are over, but have yet to be recorded or streamed. They must be kept whole."""
        active = (campaign for campaign in self._campaigns.values() if campaign.is_active)
        followed = {recipe for campaign in active for recipe in campaign.recorded}
        return {
            job.id
            for job in self._jobs.values()
            if (job.campaign in followed or job.is_stream) and job.has_served and not job.is_recorded
        }

    def surplus_jobs(self, most: int) -> set[int]:
        """The stopped jobs before the last few. Each line of recipes that is active has its own few.

        To an analyst the legs of a job are one job. So they count as one, and the last few of them stay.
        So do the legs whose captures no recorder has saved, until later captures have dropped those.
        """
        at_work = {job.campaign for job in self._jobs.values() if not job.is_over}
        living = {c.cluster for c in self._campaigns.values() if c.is_living or c.id in at_work}
        stopped = [job for job in self._jobs.values() if job.is_over and not job.is_peek]
        by_owner: dict[int, dict[tuple[int, str], list[int]]] = defaultdict(dict)
        for job in reversed(stopped):
            campaign = self._campaigns.get(job.campaign)
            owner = campaign.cluster if campaign and campaign.cluster in living else 0
            by_owner[owner].setdefault((job.campaign or job.id, legs.whole_run(job.run)), []).append(job.id)
        retained = (
            ids[:most] + [job_id for job_id in ids[most:] if self._has_unsaved_captures(job_id)]
            for own in by_owner.values()
            for ids in [*own.values()][:most]
        )
        return {job.id for job in stopped}.difference(*retained, self.unrecorded_jobs())

    def _has_unsaved_captures(self, job_id: int) -> bool:
        indices = (pipeline.resume.capture_index for pipeline in self._jobs[job_id].pipelines)
        return not self._jobs[job_id].is_recorded and any(index and index.events for index in indices)

    def retained_attempts(self, attempts: list[Attempt], most: int) -> list[Attempt]:
        """The last few of a recipe's attempts, and those by which a recorder has yet to find their jobs."""
        unrecorded = self.unrecorded_jobs()
        return [attempt for attempt in attempts[:-most] if attempt.job in unrecorded] + attempts[-most:]

    def put(self, job: JobEntry, is_new: bool = False) -> None:
        """Adds or changes a job. One that is new, or has another state, is marked with the new revision.

        So is one that is to count as new, which then starts only once every worker has heard of the change.
        """
        old = self._jobs.get(job.id)
        if job == old:
            return
        self._revision += 1
        if is_new or old is None or old.state != job.state:
            job = replace(job, revision=self._revision)
            if job.is_over:
                del self._jobs[job.id]
        self._jobs[job.id] = job

    def put_pipelines(self, job_id: int, pipelines: list[Pipeline]) -> None:
        self.put(replace(self._jobs[job_id], pipelines=pipelines))

    def remove(self, job_id: int) -> None:
        del self._jobs[job_id]
        self._revision += 1

    def put_campaign(self, campaign: Campaign) -> None:
        """The living recipes of one line have one history, since any of them may get the next program."""
        if campaign == self._campaigns.get(campaign.id):
            return
        self._revision += 1
        self._campaigns[campaign.id] = replace(campaign, revision=self._revision)
        for other in list(self._campaigns.values()) if campaign.is_living else ():
            if other.is_living and other.cluster == campaign.cluster:
                self._campaigns[other.id] = replace(other, history=campaign.history)

    def keep_states(self, campaign: Campaign, states: Iterable[Snapshot]) -> None:
        history = History(campaign.history.segments, [*campaign.history.snapshots, *states])
        self.put_campaign(replace(campaign, history=history))

    def retire_campaign(self, name: str, state: Literal["replaced", "cancelled", "finished"]) -> None:
        """The recipe of that name serves no more runs. Its running job is left as it is."""
        if old := self.active_campaign(name):
            self.put_campaign(replace(old, state=state, may_return=True))
            if state != "replaced":
                self.let_go(old.id)

    def let_go(self, campaign_id: int) -> None:
        """A retired recipe will not return, so its states need not stay in memory."""
        old = self._campaigns[campaign_id]
        self.put_campaign(
            replace(old, may_return=False, incumbent_in="", history=History(old.history.segments))
        )

    def remove_campaign(self, campaign_id: int) -> None:
        del self._campaigns[campaign_id]
        self._revision += 1
