// Everything but the cards: the banner, the states, the strip of steps and the tables.

import { byId, children, fillTable, showCondition, write } from "./dom.js";
import { clock, count, counted, duration, named, number, percent, size } from "./format.js";
import { goTo, view } from "./view.js";

const STRIP_CELLS = 200;
const LISTED_WORKERS = 6;
const TONES = {
  running: "good",
  serving: "good",
  benched: "warning",
  silent: "warning",
  unreachable: "bad",
  gone: "bad",
  refused: "bad",
};
const VERDICTS = { partly: "skipped for some jobs" };

const stateCell = (state, seconds) => ({
  text: seconds ? `${state} ${Math.round(seconds)} s` : state,
  className: `state ${TONES[state] ?? "neutral"}`,
});

const stepRange = (first, last) => (`${first}` === `${last}` ? `${first}` : `${first}–${last}`);

export function showStates({ banner, cluster, run }) {
  showCondition(byId("alarm-state"), byId("alarm-detail"), banner);
  byId("alarm").className = banner.tone;
  document.title =
    banner.tone === "bad" || banner.tone === "warning" ? `${banner.state} · Tailrace` : "Tailrace";
  showCondition(byId("cluster-state"), byId("cluster-detail"), cluster);
  showCondition(byId("run-state"), byId("run-detail"), run);
}

export function showFlow({ status, counts, verdicts, skip_reason }) {
  const run = status?.run;
  const size = (array) => (array.dtype === "particles" ? "(particles)" : array.shape.join("×"));
  const arrays = run?.arrays.map((array) => `${array.name} ${size(array)}`).join(", ");
  const from = run?.first_step ? ` from step ${run.first_step}` : "";
  const name = run?.simulation ? `${run.simulation} · ` : "";
  write(byId("run"), run ? `${name}run of ${clock(run.started)}${from} · ${counted(run.ranks, "rank")} · ${arrays}` : "");
  byId("run").title = run ? `run ${run.id}` : "";
  ["step", "accepted", "skipped"].forEach((id, place) =>
    write(byId(id), counts[place] === null ? "none" : count(counts[place])),
  );
  byId("skipped").className = counts.at(-1) ? "warning" : "";
  children(byId("strip"), STRIP_CELLS, "i").forEach((cell, place) => {
    const [step, verdict = ""] = verdicts[place] ?? [];
    cell.className = verdict;
    cell.title = verdict && `step ${step}: ${VERDICTS[verdict] ?? verdict}`;
  });
  write(byId("strip-span"), verdicts.length ? `steps ${verdicts[0][0]} to ${verdicts.at(-1)[0]}` : "");
  write(byId("skip-reason"), skip_reason && `last skip: ${skip_reason}`);
  write(byId("stall"), run ? `${(run.stall_s * 1000).toFixed(1)} ms in the slowest rank's put` : "");
}

export function showAlerts({ alerts, panels }) {
  const isFiring = (alert) =>
    alert.open && panels.some((panel) => named(panel) === named(alert) && panel.condition.state === "firing");
  const rows = alerts.map((alert) => ({
    className: `leads ${isFiring(alert) ? "firing" : ""} ${alert.worst.step === view.step ? "chosen" : ""}`,
    cells: [
      named(alert),
      stepRange(`${alert.maybe_earlier ? "≤" : ""}${alert.first_step}`, alert.latest.step),
      alert.worst.peak,
      alert.worst.place,
    ],
    onclick: () => goTo(alert.worst.step),
  }));
  fillTable(byId("alerts"), rows);
  const watched = panels.filter((panel) => panel.fired_steps !== null);
  const fired = watched.reduce((sum, panel) => sum + panel.fired_steps - panel.superseded_firings, 0);
  write(byId("alerts-total"), fired ? `fired on ${counted(fired, "step")}` : "");
  const knownFrom = Math.max(0, ...watched.map((panel) => panel.known_from));
  const gap = knownFrom ? `Some results before step ${knownFrom} were gone or late, and are not plotted.` : "";
  const none = !watched.length
    ? "No alert has had a value."
    : knownFrom
      ? "None of the others fired."
      : "None has fired.";
  const cut = watched.flatMap((panel) => {
    const listed = alerts.filter((alert) => named(alert) === named(panel)).length;
    if (listed >= panel.stretch_count) return [];
    return `${named(panel)}: the latest ${listed} of ${count(panel.stretch_count)} stretches. Its plot has all.`;
  });
  write(byId("alerts-note"), [gap, ...cut, rows.length ? "" : none].filter(Boolean).join("\n"));
}

// Several captures may have one step, so the step alone does not say which was clicked.
const captureKey = ({ panel, run, step }) => JSON.stringify([panel.key, run, step]);
let clickedCapture = null;
// After a redistribution, a run's id has a plus sign and the number of its leg.
const wholeRun = (leg) => leg?.split("+")[0];

export function showCaptures({ panels, status, recorded }) {
  const capturing = panels.filter((panel) => panel.captures);
  const held = capturing.flatMap((panel) => panel.captures.map((capture) => ({ panel, ...capture })));
  const isEarlier = (capture) => wholeRun(capture.run) !== wholeRun(recorded ? capture.panel.run : status.run?.id);
  held.sort((a, b) => isEarlier(a) - isEarlier(b) || b.step - a.step || a.panel.key.localeCompare(b.panel.key));
  const atStep = held.filter((capture) => !isEarlier(capture) && capture.step === view.step);
  const clicked = held.find((capture) => captureKey(capture) === clickedCapture);
  const marked = clicked && (isEarlier(clicked) || atStep.includes(clicked)) ? clicked : atStep[0];
  // A later run may have gone over the steps of an earlier one, so only this run's captures lead to a step.
  const rows = held.map((capture) => ({
    className: `leads ${isEarlier(capture) ? "neutral" : ""} ${capture === marked ? "chosen" : ""}`,
    cells: [
      named(capture.panel),
      `${capture.step}${isEarlier(capture) ? " (earlier run)" : ""}`,
      stepRange(capture.first_step, capture.last_step),
      size(capture.size_bytes),
    ],
    onclick: () => {
      clickedCapture = captureKey(capture);
      if (!isEarlier(capture)) goTo(capture.step);
      showCaptures({ panels, status, recorded });
    },
  }));
  byId("captures-card").hidden = !capturing.length;
  fillTable(byId("captures"), rows);
  write(byId("captures-total"), `${rows.length || "none"} ${recorded ? "saved" : "held on the workers"}`);
  const chosen = marked ?? held[0];
  byId("captures-help").hidden = !chosen;
  write(byId("captures-how"), `To get the data, run this in Python${recorded ? "" : " with the cluster's address"}:`);
  if (chosen) write(byId("captures-code"), savingCode(chosen));
}

// The Python that saves a capture. It finds the job by its id, since a replacement has the same name.
// A JSON string is a Python string too, so a name stays text.
function savingCode({ panel, job_id, run, step, path }) {
  if (path) return `import xarray, zarr\ncapture = xarray.open_zarr(zarr.storage.LocalStore(${JSON.stringify(path)}))`;
  const [runId, analysis] = [run, panel.analysis].map((name) => JSON.stringify(name));
  return `import tailrace
job = {each.id: each for each in tailrace.Client(address).jobs()}[${job_id}]
held = {each.run: each for each in job.runs()}[${runId}].captures()[${analysis}]
{each.step: each for each in held}[${step}].save("capture-${step}.zarr")`;
}

// What the cluster held and did is not known any more, once the server has stopped.
export function showDisconnected() {
  for (const id of ["serving", "captures-total"]) write(byId(id), "as last seen");
  byId("captures-help").hidden = true;
}

export function showJobs({ jobs, status }) {
  const isSlow = (job) => job.name === status.diagnosis?.job;
  const slowFirst = jobs.toSorted((a, b) => isSlow(b.status) - isSlow(a.status));
  const rows = slowFirst.map(({ status: job, share, delay_s }) => ({
    cells: [
      { text: job.name, className: `state ${isSlow(job) ? "warning" : (TONES[job.state] ?? "neutral")}` },
      String(job.priority),
      share === null ? "" : { text: percent(share), share, className: share < 1 ? "warning" : "" },
      delay_s === null ? job.state : `${number(Math.round(delay_s * 10) / 10, 3)} s`,
      job.analyses.length
        ? { text: `${size(job.contract_bytes)} · ${percent(job.contract_share)}`, share: job.contract_share }
        : "",
    ],
  }));
  fillTable(byId("jobs"), rows);
  const explain = (state, words) =>
    jobs.flatMap(({ status: job }) => (job.state === state ? [words(job)] : [])).join("\n");
  const refusals = explain("refused", (job) => `${job.name} is refused: ${job.reason}`);
  const waits = explain("waiting", (job) => `${job.name} is waiting for a run.`);
  write(byId("refused"), refusals);
  write(byId("jobs-note"), rows.length ? waits : "No job has been submitted.");
}

// The analyses whose steps take the most of their time come first.
export function showAnalyses({ jobs, status, overload }) {
  byId("overload-card").hidden = !overload.length;
  write(byId("overload-title"), overload[0] ?? "");
  write(byId("overload"), overload.slice(1).join("\n"));
  const load = ({ step_s, steps: [, , stride] }) => step_s / stride / (status.run?.period_s || Infinity);
  const analyses = jobs
    .filter(({ status: job }) => job.state === "running")
    .flatMap(({ status: job }) => job.analyses.map((own) => ({ ...own, job: job.name, analysis: own.name })))
    .sort((a, b) => load(b) - load(a));
  const rows = analyses.map((analysis) => ({
    className: status.diagnosis && named(status.diagnosis) === named(analysis) ? "warning" : "",
    cells: [
      named(analysis),
      count(analysis.behind),
      analysis.step_s ? { text: duration(analysis.step_s), share: load(analysis) } : "",
      analysis.step_s ? duration(analysis.step_cpu_s) : "",
      size(analysis.step_bytes),
      size(analysis.memory_bytes),
    ],
  }));
  byId("analyses-card").hidden = !rows.length;
  fillTable(byId("analyses"), rows);
  write(byId("period"), status?.run?.period_s ? `a step comes every ${duration(status.run.period_s)}` : "");
}

// Every worker is one square. The table names the slow one and the troubled ones, and then the busiest.
export function showWorkers({ status, cluster }) {
  const fullness = (worker) => worker.memory_bytes / worker.memory_limit_bytes || 0;
  const memory = (worker) => `${size(worker.memory_bytes)} of ${size(worker.memory_limit_bytes)}`;
  const silences = (status?.silent ?? []).filter((silence) => silence.role === "worker");
  const silentS = new Map(silences.map((silence) => [silence.name, silence.seconds]));
  const departed = status?.departed ?? [];
  const listed = [...(status?.workers ?? []), ...departed.map((name) => ({ name, state: "gone" }))];
  const workers = listed.map((worker) =>
    cluster.state === "unreachable" && worker.state !== "gone"
      ? { name: worker.name, state: "unreachable" }
      : { ...worker, state: silentS.has(worker.name) ? "silent" : worker.state },
  );
  const troubled = workers.filter((worker) => worker.state !== "serving");
  const serving = workers.filter((worker) => worker.state === "serving");
  const isSlow = (worker) =>
    worker.state === "serving" && (worker.share < 1 || worker.name === status.diagnosis?.worker);
  const isMany = workers.length > LISTED_WORKERS;
  children(byId("squares"), isMany ? workers.length : 0, "i").forEach((square, place) => {
    const worker = workers[place];
    square.className = isSlow(worker) ? "warning" : TONES[worker.state];
    square.style.setProperty("--share", percent(Math.min(1, fullness(worker))));
    square.title = `${worker.name}: ${worker.state}${worker.memory_limit_bytes ? `, ${memory(worker)}` : ""}`;
  });
  const topBy = (figure) => serving.toSorted((a, b) => figure(b) - figure(a)).slice(0, 1);
  const figures = [(worker) => worker.cores, (worker) => worker.receiving_share, fullness];
  const shown = new Set([...serving.filter(isSlow), ...troubled, ...(isMany ? figures.flatMap(topBy) : serving)]);
  const rows = [...shown].map((worker) => ({
    className: `${worker.state} ${isSlow(worker) ? "warning" : ""}`,
    cells: [
      worker.name,
      stateCell(worker.state, silentS.get(worker.name)),
      String(worker.ranks ?? ""),
      ...(worker.memory_bytes
        ? [
            worker.cores.toFixed(2),
            { text: `${size(worker.received_bytes_per_s)}/s`, share: worker.receiving_share },
            { text: size(worker.memory_bytes), share: fullness(worker) },
          ]
        : ["", "", ""]),
    ],
  }));
  fillTable(byId("workers"), rows);
  write(byId("serving"), `${serving.length} of ${workers.length} serving`);
  byId("serving").className = serving.length < workers.length ? "warning" : "";
  write(byId("cover"), status?.degradation ? `No cover for a lost worker: ${status.degradation}` : "");
  write(byId("workers-note"), isMany ? "Squares show memory. Listed: the troubled and the busiest." : "");
}
