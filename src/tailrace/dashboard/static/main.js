// Polls the server, and hands each snapshot to the parts of the page. The server keeps all history.

import { showPanels } from "./cards.js";
import { byId } from "./dom.js";
import {
  showAlerts,
  showAnalyses,
  showCaptures,
  showDisconnected,
  showFlow,
  showJobs,
  showStates,
  showWorkers,
} from "./overview.js";
import { Figure } from "./plots.js";
import { keepAsking } from "./polling.js";
import { listenToToolbar, showToolbar } from "./view.js";

const POLL_MS = 250;
const UNKNOWN = { state: "unknown", tone: "warning", detail: "" };
const NO_SERVER = {
  state: "Alerts unknown",
  tone: "warning",
  detail: "The dashboard's server does not answer.",
};

const stalls = new Figure(byId("stalls"), "stalls", "stall in ms");
let latest = null;

function show(snapshot) {
  latest = snapshot;
  byId("room").hidden = false;
  document.body.classList.toggle("stale", !snapshot.up && !snapshot.recorded);
  document.body.classList.remove("disconnected");
  document.body.classList.toggle("recorded", snapshot.recorded);
  for (const part of [showStates, showFlow, showAlerts, showCaptures, showJobs, showAnalyses, showWorkers])
    part(snapshot);
  showToolbar(snapshot.held);
  showPanels(snapshot.panels);
  if (!snapshot.recorded) stalls.refresh([snapshot.status?.run?.id, snapshot.status?.run?.step]);
}

// A server that stops after its run has ended, as the demo's does, is no failure.
function showSilence() {
  byId("room").hidden = false;
  document.body.classList.add("disconnected");
  showToolbar(latest?.held, false);
  if (latest?.run.state === "ended" || latest?.recorded) {
    const banner = { ...latest.banner, detail: "The dashboard's server has stopped." };
    const cluster = { state: "disconnected", tone: "neutral", detail: "" };
    showStates({ banner, cluster, run: { ...latest.run, detail: "" } });
    showDisconnected();
    return;
  }
  document.body.classList.add("stale");
  showStates({ banner: NO_SERVER, cluster: UNKNOWN, run: UNKNOWN });
  showPanels(latest?.panels.map((panel) => ({ ...panel, condition: UNKNOWN })) ?? []);
}

// These tables follow the chosen step, so a click shows in them at once.
addEventListener("viewchange", () => latest && [showAlerts, showCaptures].forEach((part) => part(latest)));
listenToToolbar();
keepAsking({ path: "state", pauseMs: POLL_MS, show, showSilence });
