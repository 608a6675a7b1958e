"""`tailrace watch` on a pool: a thread watches each member that has a cluster.

A member may also come and go while the command is paused. Its report and its recording then tell of that.
"""

import secrets
import threading
import time
from contextlib import nullcontext, suppress
from dataclasses import replace
from functools import partial

from tailrace import storage
from tailrace.cli.notify.notifier import Notifier, Notify, WatchedMember
from tailrace.cli.text import note
from tailrace.cli.watch import POLL_S, Form, Printer, follow
from tailrace.client import Client
from tailrace.errors import ClusterError
from tailrace.net import contact
from tailrace.net.calls import ClusterStopped
from tailrace.net.loops import raise_file_limit
from tailrace.pool.folder import SILENT_S, PoolFolder, PoolJob, PoolWatcher, read
from tailrace.protocol.control.status import RunStatus
from tailrace.protocol.state import legs
from tailrace.recording import manifest, schemas, stores
from tailrace.recording.members import MemberRecordings
from tailrace.recording.reading import read_datasets


class PoolWatch:
    def __init__(
        self, address: str, analyses: list[str], form: Form, on_alert: str | None, notify: Notify | None
    ) -> None:
        self._pool, self._analyses = PoolFolder(address), analyses
        self._form, self._on_alert, self._notify = form, on_alert, notify
        self._seats: dict[str, str] = {}
        """By cluster: the member's key. It is empty once the watch is ending."""
        self._errors: list[Exception] = []
        """The errors that end the command, such as a closed pipe."""
        self._failed_commands: list[int] = []
        self._printers: dict[str, Printer] = {}
        """By cluster."""
        self._told_runs: dict[str, RunStatus | None] = {}
        """By member's key: the last run of its report that is history, or has been printed."""
        self._threads: dict[str, threading.Thread] = {}
        """By member's key."""
        self._file = self._pool.watchers_folder / f"{secrets.token_hex(8)}.json"
        self._announced: PoolWatcher | None = None
        self._renewed_at = 0.0
        self._earlier_stop = read(self._pool.stop_file, str)

    def print_results(self, name: str, start: int | None) -> None:
        """Ends when the job is cancelled or the pool is stopped."""
        raise_file_limit()
        (pool := self._pool).require()
        job = pool.jobs().get(name)
        if job and job.is_cancelled:
            raise ValueError(f"job {name!r} is cancelled")
        self._told_runs = {key: pool.report(key).run for key in pool.member_keys()}
        earlier_clusters = {seat.cluster for seat in pool.plan().seats.values() if job}
        self._announce(name)
        note(f"Waiting for {'results of job' if job else 'a job named'} {name!r}")
        searched_at = time.monotonic()
        while not (self._errors or self._is_stopped()):
            if (job := job or pool.jobs().get(name)) and pool.jobs().get(name) != job:
                break
            self._seats = {seat.cluster: key for key, seat in pool.plan().seats.items()}
            for cluster, key in self._seats.items() if job else ():
                # All alerts of a member that comes later are news, however soon they have fired.
                self._begin(
                    job, key, cluster, 0 if start is None and cluster not in earlier_clusters else start
                )
            if time.monotonic() >= searched_at + SILENT_S:  # It reads a file for each member of the scan.
                self._find_unseen(job, start)
                searched_at = time.monotonic()
            self._announce(name)
            time.sleep(POLL_S)
        self._seats = {}
        self._file.unlink(missing_ok=True)
        self._await_threads()
        self._find_unseen(job, start)
        self._await_threads()
        if self._errors:
            raise self._errors[0]
        if failures := sum(self._failed_commands):
            raise ChildProcessError(f"the --on-alert command failed for {failures} of the alerts")

    def _is_stopped(self) -> bool:
        return read(self._pool.stop_file, str) != self._earlier_stop

    def _announce(self, job: str) -> None:
        """A member whose results are only in memory keeps its cluster until this says that they are read."""
        own = PoolWatcher(
            job, {cluster: printer.finished_run for cluster, printer in [*self._printers.items()]}
        )
        if own != self._announced or time.monotonic() >= self._renewed_at + storage.RENEWAL_S:
            with suppress(ClusterError):  # A folder that cannot be written only costs that wait.
                contact.write(self._file, own)
            self._announced, self._renewed_at = own, time.monotonic()

    def _await_threads(self) -> None:
        for thread in self._threads.values():
            while thread.is_alive() and not self._errors:
                thread.join(POLL_S)

    def _find_unseen(self, job: PoolJob | None, start: int | None) -> None:
        """Takes up the members whose clusters have come and gone without a look."""
        for key in set(self._pool.member_keys()).difference(self._seats.values()):
            if job is None:
                self._told_runs[key] = self._pool.report(key).run
            elif self._untold_run(key):
                self._begin(job, key, f"ended-{key}", start or 0)

    def _untold_run(self, key: str) -> RunStatus | None:
        return self._ended_run(key, self._told_runs.get(key))

    def _ended_run(self, key: str, earlier: RunStatus | None) -> RunStatus | None:
        """The run after which the pool has last ended a cluster of the member, unless it is `earlier`."""
        run = self._pool.report(key).run
        return None if run == earlier else run

    def _begin(self, job: PoolJob | None, key: str, cluster: str, start: int | None) -> None:
        """A member has one thread at a time, so that its runs come in order."""
        if job is None or (key in self._threads and self._threads[key].is_alive()):
            return
        if (own := self._pool.description(key)) and job.is_for(own.name):
            arguments = job, key, cluster, own.name, start
            self._threads[key] = threading.Thread(target=self._watch, args=arguments, daemon=True)
            self._threads[key].start()

    def _watch(self, job: PoolJob, key: str, cluster: str, name: str, start: int | None) -> None:
        address = str(self._pool.clusters / cluster / "contact.json")
        member = WatchedMember(name, partial(self._ended_run, key, self._told_runs.get(key)))
        notifier = self._notify and Notifier(
            self._notify, address, job.name, member, has_history=start is None
        )
        output = self._printers[cluster] = Printer(self._form, self._on_alert, notifier, name)
        try:
            with notifier or nullcontext():
                self._follow(job, key, cluster, output, start)
                self._print_untold(job, key, output, max(0, start or 0))
                if notifier and self._is_stopped():
                    notifier.see_loss("the pool was stopped before the run was seen to end")
            if failures := output.finish():
                self._failed_commands.append(failures)
        except Exception as error:
            self._errors.append(error)
        finally:
            del self._printers[cluster]

    def _print_untold(self, job: PoolJob, key: str, output: Printer, start: int) -> None:
        if (last := self._untold_run(key)) is None:
            return
        run, told = legs.whole_run(last.id), self._told_runs.get(key)
        is_late = job.name in self._pool.report(key).late_jobs
        if job.keep:
            self._print_rest(job, legs.whole_run(told.id) if told else "", run, output, start)
        elif not (is_late or any(printed == run for printed, _ in output.next_steps)):
            output.note(gap := f"No result of run {run} was read, and the job keeps none.")
            if output.notifier:
                output.notifier.see_blindness(gap, run)
        if output.notifier and last.state != "running":
            output.notifier.see_end(run, last.end_reason)
        self._told_runs[key] = last

    def _follow(self, job: PoolJob, key: str, cluster: str, output: Printer, start: int | None) -> None:
        """One member's trouble ends no other's watch."""
        link, folder, said = self._pool.member(key).cluster, self._pool.clusters / cluster, ""
        while cluster in self._seats:
            try:
                if link.resolve() == folder:
                    with suppress(ClusterStopped), Client(folder / "contact.json", SILENT_S) as client:
                        client.directory.caller.ends_with_cluster = True
                        follow(client, job.name, self._analyses, start, output)
            except (ClusterError, ValueError) as error:
                if said != (said := str(error)) and link.resolve() == folder:
                    output.note(said)
            time.sleep(POLL_S)

    def _print_rest(self, job: PoolJob, told: str, last: str, output: Printer, start: int) -> None:
        """Prints what is recorded of the runs after `told`, up to `last`, and has yet to be printed.

        A cluster is stopped as soon as its results are recorded, which may be before they are printed.
        """
        from tailrace.dashboard.replay import RecordedResults  # It imports xarray.

        assert job.keep and output.member
        directory = MemberRecordings(job.keep).recording(output.member)
        if not (directory / manifest.FILE_NAME).exists():
            return
        recorded = [legs.whole_run(run.id) for run in manifest.read(directory).runs]
        runs = {last}
        if told in recorded and last in recorded:
            runs |= set(recorded[recorded.index(told) : recorded.index(last)]) - {told}
        for analysis, data in read_datasets(directory, gaps_as_nan=False).items():
            if analysis in (self._analyses or [analysis]):
                results = RecordedResults(data, schemas.read(stores.by_analysis(directory)[analysis]))
                unprinted = min(output.next_steps.get((run, analysis), 0) for run in runs)
                for row in range(results.steps.searchsorted(max(start, unprinted)), len(results.steps)):
                    ((result, _),) = results.read(range(row, row + 1), whole=True)
                    if legs.whole_run(result.run) not in runs:
                        continue
                    if result.status == manifest.MISSED:
                        output.miss(analysis, result.run, range(result.step, result.step + 1))
                    else:
                        if isinstance(result.value, dict) and "" in result.value:  # It has only one field.
                            result = replace(result, value=result.value[""])
                        output.show(job.name, analysis, result, int(results.steps[row - 1]) if row else -1)
