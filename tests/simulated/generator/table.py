"""Shows a record to a person who replays a seed. Each run gets a column for each step."""

LETTERS = {
    "accepted": "a",
    "pending": "p",
    "skipped": ".",
    "ok": "o",
    "warmup": "w",
    "lost": "L",
    "failed": "F",
}


def table(record):
    """Yields the lines. A `|` begins a leg, `*` marks a checkpoint, and `!` a step that was waited for."""
    for run in record.runs:
        rows = {
            str(run): {step: str(step % 10) for step in run.puts},
            "marks": {step: "*" if put.is_checkpoint else " " for step, put in run.puts.items()},
            "waits": {step: "!" if put.was_awaited else " " for step, put in run.puts.items()},
            "verdict": {step: LETTERS[max(put.verdicts)] for step, put in run.puts.items()},
        }
        for number, job in enumerate(record.jobs):
            for name, results in job.results.items():
                if own := {got.step: LETTERS.get(got.status, "?") for got in results if got.run in run.ids}:
                    rows[f"{number} {job.name}.{name} at {job.priority}"] = own
        yield f"{run} has the ids {sorted(run.ids)}, and begins at step {run.first_step}"
        for title, letters in rows.items():
            line, leg = "", 0
            for step, put in run.puts.items():
                line, leg = line + "|" * (put.leg - leg) + letters.get(step, " "), put.leg
            yield f"{title:28}{line}"
