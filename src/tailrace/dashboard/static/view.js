// Which part of the campaign the viewer looks at, and the toolbar that changes it. All plots share it.

import { byId, write } from "./dom.js";

export const view = {
  // The step whose pictures are shown, and the last step of the series. Both are null while the page is live.
  step: null,
  pausedAt: null,
  // The steps that the series are zoomed to. Null leaves an end open.
  first: null,
  last: null,
  byTime: localStorage.getItem("byTime") === "true",
};

// The first and the last step that the server holds.
let held = null;
// Every other view comes from the server, so the view stays as it is while that does not answer.
let isConnected = true;

function change(changes) {
  if (!isConnected) return;
  Object.assign(view, changes);
  showToolbar(held);
  dispatchEvent(new Event("viewchange"));
}

export const goTo = (step) => change({ step, pausedAt: Math.max(step, view.pausedAt ?? held?.[1] ?? step) });
export const zoomTo = (first, last) => change({ first, last });
export const resetView = () => change({ step: null, pausedAt: null, first: null, last: null });

// The view as `/sheet` takes it.
export function viewQuery() {
  const ends = [view.last, view.pausedAt].filter((step) => step !== null);
  return { step: view.step, first: view.first, last: ends.length ? Math.min(...ends) : null };
}

export function showToolbar(steps, connected = true) {
  [held, isConnected] = [steps, connected];
  const paused = view.step !== null;
  const slider = byId("slider");
  [slider.min, slider.max] = held ?? [0, 0];
  slider.value = view.step ?? slider.max;
  slider.disabled = byId("pause").disabled = !connected || (!held && !paused);
  byId("by-step").disabled = byId("by-time").disabled = !connected;
  write(byId("pause"), paused ? "Resume" : "Pause");
  const position = paused ? `Paused at step ${view.step}` : "Latest step";
  write(byId("position"), connected ? position : "No server to ask");
  byId("toolbar").classList.toggle("paused", paused);
  byId("unzoom").disabled = !connected || view.first === null;
  byId("by-step").ariaPressed = !view.byTime;
  byId("by-time").ariaPressed = view.byTime;
}

function plotByTime(byTime) {
  localStorage.setItem("byTime", byTime);
  change({ byTime });
}

export function listenToToolbar() {
  byId("pause").onclick = () => (view.step === null ? goTo(held[1]) : change({ step: null, pausedAt: null }));
  byId("slider").oninput = (event) => goTo(event.target.valueAsNumber);
  byId("unzoom").onclick = () => zoomTo(null, null);
  byId("by-step").onclick = () => plotByTime(false);
  byId("by-time").onclick = () => plotByTime(true);
}
