// Polls the server for what changed, and lays it out. The server keeps all history, so a reload loses nothing.

import { byId, element, fillTable, meter, number, percent, size, write } from "./dom.js";
import { Figure } from "./plots.js";

const POLL_MS = 250;
const ANSWER_MS = 5000;
const STRIP_CELLS = 200;

const cards = new Map();
const stalls = new Figure(byId("stalls"));
let version = 0;

const named = ({ job, analysis }) => `${job} / ${analysis}`;
const place = (index) => `(${index.join(", ")})`;
const count = (value) => value.toLocaleString("en");
const counted = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;

function showState(target, state) {
  write(target, state);
  target.className = `state ${state}`;
  return target;
}

function showNotice(text, stale) {
  write(byId("notice"), text);
  byId("notice").hidden = !text;
  document.body.classList.toggle("stale", stale);
  if (stale) showState(byId("health"), "unreachable");
}

function notice({ silent, status }) {
  if (silent) return "The cluster does not answer. This is the last that it said.";
  if (!status) return "Waiting for the cluster.";
  if (status.run?.state === "aborted") return `The run was aborted: ${status.run.reason}`;
  return status.waiting_for && `Waiting for ${status.waiting_for}.`;
}

function showFlow(run, { verdicts, skip_reason }) {
  const arrays = run?.arrays.map((array) => `${array.name} ${array.shape.join("×")}`).join(", ");
  write(byId("run"), run ? `run ${run.id} · ${run.state} · ${counted(run.ranks, "rank")} · ${arrays}` : "no run yet");
  for (const [id, value] of Object.entries({ steps: run?.step, accepted: run?.accepted, skipped: run?.skipped })) {
    write(byId(id), count(value ?? 0));
  }
  byId("skipped").className = run?.skipped ? "warning" : "";
  write(byId("stall"), `${((run?.stall_s ?? 0) * 1000).toFixed(1)} ms`);
  const cells = Array.from({ length: STRIP_CELLS }, (_, at) => {
    const [step, verdict] = verdicts[at] ?? [];
    return Object.assign(element("i", verdict), { title: verdict ? `step ${step}: ${verdict}` : "" });
  });
  byId("strip").replaceChildren(...cells);
  write(byId("strip-span"), verdicts.length ? `steps ${verdicts[0][0]} to ${verdicts.at(-1)[0]}` : "");
  write(byId("skip-reason"), skip_reason && `last skip: ${skip_reason}`);
}

// An analysis that fails may be an alert, and then the banner must not say that all is quiet.
function showBanner(alerts, panels) {
  const firing = alerts
    .filter((alert) => alert.firing)
    .map(
      (alert) =>
        `ALERT  ${named(alert)}: peak ${alert.peak} at ${place(alert.index)}, ` +
        `${counted(alert.count, "cell")}, since step ${alert.first_step}`,
    );
  const blind = panels.filter((panel) => panel.failing).map((panel) => `${named(panel)} is failing`);
  write(byId("alarm"), [...firing, ...blind].join("\n") || "No alert is firing");
  byId("alarm").className = firing.length ? "firing" : blind.length ? "failing" : "";
  document.title = firing.length ? "ALERT · Tailrace" : "Tailrace";
}

function showAlerts(alerts) {
  const rows = alerts.map((alert) => ({
    className: alert.firing ? "firing" : "",
    values: [
      named(alert),
      [...new Set([alert.first_step, alert.last_step])].join("–"),
      alert.peak,
      place(alert.index),
    ],
  }));
  fillTable(byId("alerts"), ["analysis", "steps", "peak", "place"], rows, "None so far.");
}

function showCluster({ state, run, jobs, workers }, departed) {
  showState(byId("health"), state);
  const contracts = jobs
    .filter((job) => !run || job.run === run.id)
    .map((job) => ({
      values: [
        job.name,
        showState(element("span"), job.state),
        meter(job.contract_share, `${percent(job.contract_share)} · ${size(job.contract_bytes)} a step`),
      ],
    }));
  fillTable(byId("jobs"), ["job", "state", "contract"], contracts, "No job has been submitted.");
  const serving = (worker) => worker.state === "serving";
  const rows = [...departed.map((name) => ({ name, state: "gone", ranks: "" })), ...workers]
    .toSorted((a, b) => serving(a) - serving(b))
    .map((worker) => {
      const [used, limit] = [worker.memory_bytes, worker.memory_limit_bytes];
      const memory = limit ? meter(used / limit, `${size(used)} of ${size(limit)}`) : "";
      return { values: [worker.name, showState(element("span"), worker.state), worker.ranks, memory] };
    });
  fillTable(byId("workers"), ["worker", "state", "ranks", "memory"], rows, "No worker has joined.");
  write(byId("serving"), `${workers.filter(serving).length} of ${workers.length} serving`);
}

function addCard({ key, job, analysis }) {
  const [when, summary, problem] = [element("span", "when"), element("p", "summary"), element("p", "problem")];
  const figure = new Figure(element("div", "figure"));
  const name = element("span", "name", element("small", "", job), element("small", "", " / "), analysis);
  name.title = named({ job, analysis });
  const heading = element("h2", "", name, when);
  const box = element("section", "card", heading, summary, problem, figure.box);
  byId("panels").append(box);
  cards.set(key, { box, when, summary, problem, figure });
  return cards.get(key);
}

function showPanels(panels) {
  for (const [key, card] of cards) {
    if (panels.some((panel) => panel.key === key)) continue;
    card.figure.show([]);
    card.box.remove();
    cards.delete(key);
  }
  for (const panel of panels) {
    const card = cards.get(panel.key) ?? addCard(panel);
    const when = [
      panel.status !== "ok" && panel.status,
      panel.step !== null && `step ${panel.step}`,
      panel.time !== null && `t = ${number(panel.time, 6)}`,
    ];
    write(card.when, when.filter(Boolean).join(" · "));
    write(card.summary, panel.summary);
    write(card.problem, panel.problem);
    card.box.classList.toggle("firing", panel.firing);
    if (panel.plots) {
      card.box.classList.toggle("wide", panel.plots.length > 1);
      card.figure.show(panel.plots);
    }
  }
}

function show(snapshot) {
  byId("room").hidden = !snapshot.status;
  if (snapshot.status) {
    showFlow(snapshot.status.run, snapshot);
    showCluster(snapshot.status, snapshot.departed);
    showBanner(snapshot.alerts, snapshot.panels);
    showAlerts(snapshot.alerts);
    showPanels(snapshot.panels);
    stalls.show([snapshot.stalls]);
  }
  showNotice(notice(snapshot), snapshot.silent);
  version = snapshot.version;
}

function askForToken(refusal) {
  sessionStorage.removeItem("token");
  showNotice("", false);
  byId("room").hidden = true;
  byId("login").hidden = false;
  write(byId("refusal"), refusal);
  byId("token").focus();
}

// The snapshot, or null if the token is wrong.
async function fetchSnapshot(token) {
  if (/[^ -~]/.test(token)) return null; // A header cannot carry it, so it is not the token.
  const response = await fetch(`state?since=${version}`, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(ANSWER_MS),
  });
  if (response.status === 401) return null;
  // The page outlives its server, and must not keep offering the cluster's token to whoever takes the port.
  if (response.ok) sessionStorage.setItem("token", response.headers.get("Viewing-Token"));
  return response.json();
}

async function poll() {
  const token = sessionStorage.getItem("token");
  if (token === null) return askForToken("");
  const snapshot = await fetchSnapshot(token).catch(() => undefined);
  if (snapshot === null) return askForToken("That is not this cluster's token.");
  setTimeout(poll, POLL_MS);
  if (snapshot) show(snapshot);
  else showNotice("The dashboard's server does not answer. Trying again.", true);
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  byId("token").value = "";
  byId("login").hidden = true;
  poll();
});

// A link carries the token after its #, which a browser sends to no server.
if (location.hash.startsWith("#token=")) {
  sessionStorage.setItem("token", decodeURIComponent(location.hash.slice("#token=".length)));
  history.replaceState(null, "", location.pathname);
}
addEventListener("hashchange", () => location.reload());
poll();
