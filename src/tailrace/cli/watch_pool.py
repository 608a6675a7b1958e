"""`tailrace watch` on a pool: a thread watches each member that has a cluster."""

import secrets
import threading
import time
from contextlib import nullcontext, suppress
from dataclasses import replace

from tailrace import storage
from tailrace.cli.notify.notifier import Notifier, Notify
from tailrace.cli.text import note
from tailrace.cli.watch import POLL_S, Form, Printer, follow
from tailrace.client import Client
from tailrace.errors import ClusterError
from tailrace.net import contact
from tailrace.net.calls import ClusterStopped
from tailrace.net.loops import raise_file_limit
from tailrace.pool.folder import SILENT_S, PoolFolder, PoolJob, PoolWatcher, read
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
        self._announce(name)
        note(f"Waiting for {'results of job' if job else 'a job named'} {name!r}")
        earlier_clusters = {seat.cluster for seat in pool.plan().seats.values() if job}
        threads: dict[str, threading.Thread] = {}
        while not (self._errors or self._is_stopped()):
            if (job := job or pool.jobs().get(name)) and pool.jobs().get(name) != job:
                break
            self._seats = {seat.cluster: key for key, seat in pool.plan().seats.items()}
            threads = {cluster: thread for cluster, thread in threads.items() if thread.is_alive()}
            for cluster, key in self._seats.items():
                if job and cluster not in threads and (own := pool.description(key)) and job.is_for(own.name):
                    # All alerts of a member that comes later are news, however soon they have fired.
                    first_step = 0 if start is None and cluster not in earlier_clusters else start
                    arguments = job, key, cluster, own.name, first_step
                    threads[cluster] = threading.Thread(target=self._watch, args=arguments, daemon=True)
                    threads[cluster].start()
            self._announce(name)
            time.sleep(POLL_S)
        self._seats = {}
        self._file.unlink(missing_ok=True)
        for thread in threads.values():
            while thread.is_alive() and not self._errors:
                thread.join(POLL_S)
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

    def _watch(self, job: PoolJob, key: str, cluster: str, member: str, start: int | None) -> None:
        address = str(self._pool.clusters / cluster / "contact.json")
        notifier = self._notify and Notifier(
            self._notify, address, job.name, member, has_history=start is None
        )
        output = self._printers[cluster] = Printer(self._form, self._on_alert, notifier, member)
        try:
            with notifier or nullcontext():
                earlier_run = self._pool.report(key).run
                self._follow(job, key, cluster, output, start)
                if (run := self._pool.report(key).run) and run != earlier_run:
                    if job.keep:
                        self._print_rest(job, legs.whole_run(run.id), output, max(0, start or 0))
                    if notifier and run.state != "running":
                        notifier.see_end(legs.whole_run(run.id), run.end_reason)
                if notifier and self._is_stopped():
                    notifier.see_loss("the pool was stopped before the run was seen to end")
            if failures := output.finish():
                self._failed_commands.append(failures)
        except Exception as error:
            self._errors.append(error)
        finally:
            del self._printers[cluster]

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

    def _print_rest(self, job: PoolJob, run: str, output: Printer, start: int) -> None:
        """A cluster is stopped as soon as its results are recorded, which may be before they are printed."""
        from tailrace.dashboard.replay import RecordedResults  # It imports xarray.

        assert job.keep and output.member
        directory = MemberRecordings(job.keep).recording(output.member)
        if not (directory / manifest.FILE_NAME).exists():
            return
        for analysis, data in read_datasets(directory, gaps_as_nan=False).items():
            if analysis in (self._analyses or [analysis]):
                results = RecordedResults(data, schemas.read(stores.by_analysis(directory)[analysis]))
                first = results.steps.searchsorted(max(start, output.next_steps.get((run, analysis), 0)))
                for row in range(first, len(results.steps)):
                    ((result, _),) = results.read(range(row, row + 1), whole=True)
                    if legs.whole_run(result.run) == run and result.status != manifest.MISSED:
                        if isinstance(result.value, dict) and "" in result.value:  # It has only one field.
                            result = replace(result, value=result.value[""])
                        output.show(job.name, directory, analysis, result)
