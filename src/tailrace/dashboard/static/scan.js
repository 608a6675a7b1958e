// The page of a pool: its members, and one number of theirs over time and against a parameter.

import { Chart, COLOURS } from "./chart.js";
import { byId, children, fillTable, write } from "./dom.js";
import { count, number } from "./format.js";
import { keepAsking } from "./polling.js";
import { Scale } from "./scales.js";

const POLL_MS = 1000;

const charts = { overlay: new Chart(byId("overlay"), {}), against: new Chart(byId("against"), {}) };
let latest = null;

const colourOf = (member) => COLOURS[latest.members.indexOf(member) % COLOURS.length];
const open = (member) => member?.page && location.assign(`member/${member.page}/`);

// The viewer's choice stays for as long as it is on offer.
function offer(select, names, chosen = select.value) {
  children(select, names.length, "option").forEach((option, place) => {
    if (option.value !== names[place]) option.value = option.textContent = names[place];
  });
  if (names.includes(chosen) && select.value !== chosen) select.value = chosen;
}

// A trace is {member, xs, ys}. A point that has no neighbour is drawn as a dot.
function draw(chart, traces, xLabel) {
  const [x, y] = ["xs", "ys"].map((axis) => Scale.around(traces.map((trace) => trace[axis])));
  const isThere = ({ xs, ys }, at) => Number.isFinite(xs[at]) && Number.isFinite(ys[at]);
  const paintOver = (ctx, width, height) => {
    for (const trace of traces) {
      const [line, dots] = [new Path2D(), new Path2D()];
      for (const at of trace.xs.keys()) {
        if (!isThere(trace, at)) continue;
        const point = [width * x.share(trace.xs[at]), height * (1 - y.share(trace.ys[at]))];
        line[isThere(trace, at - 1) ? "lineTo" : "moveTo"](...point);
        if (isThere(trace, at - 1) || isThere(trace, at + 1)) continue;
        dots.moveTo(...point);
        dots.arc(...point, 4, 0, 2 * Math.PI);
      }
      ctx.strokeStyle = ctx.fillStyle = colourOf(trace.member);
      ctx.lineWidth = 1.6;
      ctx.stroke(line);
      ctx.fill(dots);
    }
  };
  const nearest = (across, up) => {
    let best = { distance: Infinity };
    for (const trace of traces) {
      for (const at of trace.xs.keys()) {
        const distance = Math.hypot(x.share(trace.xs[at]) - across, y.share(trace.ys[at]) - up);
        if (distance < best.distance) best = { distance, member: trace.member, x: trace.xs[at], y: trace.ys[at] };
      }
    }
    return best;
  };
  const describe = (...shares) => {
    const point = nearest(...shares);
    return point.member ? `${point.member.name}\n${xLabel} = ${number(point.x, 7)}\n${number(point.y, 7)}` : "";
  };
  chart.show({ x, y, xLabel, paintOver, describe, click: (...shares) => open(nearest(...shares).member) });
}

function showPlots() {
  const members = latest.members.filter((member) => member.series);
  const [axis, parameter] = [byId("axis").value, byId("parameter").value];
  const overTime = members.map((member) => ({
    member,
    xs: member.series[`${axis}s`] ?? [],
    ys: member.series.values,
  }));
  const points = members
    .filter((member) => Number.isFinite(member.parameters[parameter]) && member.series.latest !== null)
    .map((member) => ({ member, xs: [member.parameters[parameter]], ys: [member.series.latest] }));
  draw(charts.overlay, overTime, axis);
  draw(charts.against, points, parameter);
}

function row(member) {
  const { name, state, health, alerts, series, parameters, remark, page } = member;
  const cells = [
    { text: name, className: "state" },
    state,
    { text: health.state, className: health.tone },
    { text: `${alerts.state} ${alerts.detail}`.trim(), className: alerts.tone },
    Number.isFinite(series?.latest) ? number(series.latest) : "",
    Object.entries(parameters)
      .map((pair) => pair.join("="))
      .join(" "),
    remark,
  ];
  return { cells, className: page ? "leads" : "", onclick: page && (() => open(member)) };
}

function show(scan) {
  latest = scan;
  const { members } = scan;
  byId("room").hidden = false;
  document.body.classList.toggle("stale", Boolean(scan.trouble));
  write(byId("run"), scan.place);
  write(byId("trouble"), scan.trouble);
  const states = [...new Set(members.map((member) => member.state))];
  const totals = states.map((state) => `${count(members.filter((member) => member.state === state).length)} ${state}`);
  write(byId("total"), totals.join(", ") || "none yet");
  fillTable(byId("members"), members.map(row));
  members.forEach((member, place) =>
    byId("members").tBodies[0].rows[place]?.style.setProperty("--colour", colourOf(member)),
  );
  const numeric = members.flatMap(({ parameters }) =>
    Object.keys(parameters).filter((name) => Number.isFinite(parameters[name])),
  );
  offer(byId("parameter"), [...new Set(numeric)]);
  offer(byId("series"), scan.names, sessionStorage.getItem("series") ?? scan.chosen);
  // An answer that was on its way when the viewer chose has another series.
  byId("comparison").classList.toggle("outdated", byId("series").value !== (scan.chosen ?? ""));
  showPlots();
}

function showSilence() {
  byId("room").hidden = false;
  document.body.classList.add("stale");
  write(byId("trouble"), "The dashboard's server does not answer, so the alerts are unknown.");
}

byId("series").onchange = () => {
  sessionStorage.setItem("series", byId("series").value);
  byId("comparison").classList.add("outdated");
};
byId("axis").onchange = byId("parameter").onchange = showPlots;
const query = () => ({ series: sessionStorage.getItem("series") });
keepAsking({ path: "scan", query, pauseMs: POLL_MS, show, showSilence });
