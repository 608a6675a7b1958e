// The frame of every plot: two axes, a value on hover, and zooming by a drag. uPlot draws it on one canvas.

import { element, showTooltip } from "./dom.js";
import { axisLabel, moment } from "./format.js";
import { Scale } from "./scales.js";
import { goTo, view, zoomTo } from "./view.js";

export const COLOURS = [
  "#4cc2ff",
  "#ffb454",
  "#7ee0a3",
  "#d2a6ff",
  "#ff8fb1",
  "#e6e07a",
  "#8f9dff",
  "#c5ced9",
];
export const BACKGROUND = "#151b25";
export const MUTED = "#93a1b3";
export const FONT = "11px system-ui, sans-serif";
export const CHARACTER_PX = 7;
const LABEL_PX = 16;
const X_AXIS_PX = 20;
const TOP_PX = 8;
const Y_TICK_PX = 40;

export class Chart {
  #plot;
  #observer;
  #pointer = null;
  #hasDragged = false;
  #isTouched = false;
  #listening = new AbortController();
  #leftPx = 0;

  // The scene is what to draw, as `show` takes it.
  #scene = null;

  // `series` are uPlot's options for each line. An area can be zoomed in both directions, and has no grid.
  constructor(area, { series = [], isArea = false }) {
    this.area = area;
    const axis = (name, size) => ({
      stroke: MUTED,
      font: FONT,
      labelFont: FONT,
      labelSize: LABEL_PX,
      grid: { show: !isArea, stroke: "#222c39", width: 1 },
      ticks: { show: false },
      gap: 4,
      space: 1,
      size,
      label: () => this.#scene?.[`${name}Label`] ?? "",
      splits: () => this.#ticks(name).map((tick) => this.#scene[name].share(tick)),
      values: () => this.#ticks(name).map((tick) => this.#scene[name].spell(tick)),
    });
    const options = {
      width: 100,
      height: 100,
      padding: [TOP_PX, () => this.#rightPx, 0, 0],
      legend: { show: false },
      cursor: {
        y: isArea,
        points: { show: !isArea && undefined },
        drag: { y: isArea, setScale: false, dist: 6 },
      },
      scales: { x: { time: false, range: [0, 1] }, y: { range: [0, 1] } },
      axes: [axis("x", X_AXIS_PX), { ...axis("y", () => this.#leftPx), ...(!isArea && { label: null }) }],
      series: [{}, ...(series.length ? series : [{}])],
      hooks: {
        drawClear: [() => this.#paint(this.#scene?.paintBehind)],
        draw: [() => this.#paint(this.#scene?.paintOver)],
        setSelect: [() => this.#zoom()],
      },
    };
    this.#plot = new uPlot(
      options,
      options.series.map(() => []),
      area,
    );
    this.#listen(this.#plot.over);
    this.#observer = new ResizeObserver(() => this.#scene && this.show(this.#scene));
    this.#observer.observe(area);
  }

  // A scene has the scales `x` and `y`, their labels, and `data` in shares. The rest is optional:
  // `aspect` (width over height), `rightPx`, `paintBehind` and `paintOver` (given a context and the plot's
  // size), and `describe`, `click` and `zoom` (given shares, with y upwards).
  show(scene, room = { width: this.area.clientWidth, height: this.area.clientHeight }) {
    this.#scene = scene;
    const labels = scene.y.ticks(Math.max(3, room.height / Y_TICK_PX)).map((tick) => scene.y.spell(tick));
    this.#leftPx = 8 + CHARACTER_PX * Math.max(3, ...labels.map((label) => label.length));
    const besidePx = this.#leftPx + this.#rightPx + (scene.yLabel ? LABEL_PX : 0);
    const belowPx = TOP_PX + X_AXIS_PX + LABEL_PX;
    let width = Math.max(20, room.width - besidePx);
    let height = Math.max(20, room.height - belowPx);
    if (scene.aspect)
      [width, height] = [Math.min(width, height * scene.aspect), Math.min(height, width / scene.aspect)];
    this.sizePx = { x: Math.round(width), y: Math.round(height) };
    this.#plot.batch(() => {
      this.#plot.setSize({ width: this.sizePx.x + besidePx, height: this.sizePx.y + belowPx });
      this.#plot.setData(
        scene.data ?? [
          [0, 1],
          [null, null],
        ],
      );
    });
    if (this.#pointer) this.#describe();
  }

  // A canvas with the same scene at another size.
  copyAt(room) {
    this.show(this.#scene, room);
    const { canvas } = this.#plot.ctx;
    const copy = Object.assign(element("canvas"), { width: canvas.width, height: canvas.height });
    copy.getContext("2d").drawImage(canvas, 0, 0);
    this.show(this.#scene);
    return copy;
  }

  end() {
    this.#leave();
    this.#listening.abort();
    this.#observer.disconnect();
    this.#plot.destroy();
  }

  get #rightPx() {
    return this.#scene?.rightPx ?? 14;
  }

  #ticks(name) {
    const scale = this.#scene?.[name];
    if (!scale) return [];
    const labelPx =
      24 + CHARACTER_PX * Math.max(...scale.ticks(5).map((tick) => scale.spell(tick).length), 3);
    const room = name === "x" ? Math.max(1, this.sizePx.x / labelPx) : Math.max(3, this.sizePx.y / Y_TICK_PX);
    // One tick alone tells nothing of the scale, so two may stand a little closer than usual.
    const ticks = scale.ticks(room);
    return ticks.length < 2 && room > 1.5 ? scale.ticks(1.6 * room) : ticks;
  }

  // The painter works in CSS pixels, from the top left corner of the plot.
  #paint(painter) {
    if (!painter) return;
    const { ctx, bbox } = this.#plot;
    ctx.save();
    ctx.translate(bbox.left, bbox.top);
    ctx.scale(uPlot.pxRatio, uPlot.pxRatio);
    Object.assign(ctx, { font: FONT, textAlign: "left", textBaseline: "middle", lineWidth: 1 });
    painter(ctx, bbox.width / uPlot.pxRatio, bbox.height / uPlot.pxRatio);
    ctx.restore();
  }

  #listen(over) {
    over.onmousedown = () => (this.#hasDragged = false);
    over.onmousemove = (event) => {
      this.#pointer = event;
      this.#describe();
    };
    // A mouse that rests elsewhere "leaves" after every tap, on a screen that has both.
    over.onmouseleave = () => this.#isTouched || this.#leave();
    // A finger never leaves, so its value goes with the next touch, which every scroll begins with.
    // A tap only reads a value.
    const options = { passive: true, signal: this.#listening.signal };
    for (const kind of ["touchstart", "resize"])
      addEventListener(kind, () => this.#isTouched && this.#leave(), options);
    for (const kind of ["pointerdown", "pointermove"])
      over.addEventListener(kind, (event) => (this.#isTouched = event.pointerType === "touch"));
    over.onclick = (event) => {
      if (this.#isTouched) over.onmousemove(event);
      else if (!this.#hasDragged) this.#scene?.click?.(...this.#shares(event));
    };
  }

  #leave() {
    if (this.#pointer) showTooltip("");
    this.#pointer = null;
  }

  #shares({ clientX, clientY }) {
    const box = this.#plot.over.getBoundingClientRect();
    return [(clientX - box.left) / box.width, (box.bottom - clientY) / box.height];
  }

  #describe() {
    const pointer = this.#pointer;
    showTooltip(this.#scene?.describe?.(...this.#shares(pointer)) ?? "", pointer.clientX, pointer.clientY);
  }

  #zoom() {
    const { left, top, width, height } = this.#plot.select;
    const { x, y } = this.sizePx;
    this.#plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
    if (width < 3 || height < 3) return;
    this.#hasDragged = true;
    this.#scene.zoom?.([left / x, (left + width) / x], [1 - (top + height) / y, 1 - top / y]);
  }
}

// The place of the value that is nearest to `wanted`.
export function nearest(values, wanted) {
  let best = 0;
  for (let at = 1; at < values.length; at++) {
    if (Math.abs(values[at] - wanted) < Math.abs(values[best] - wanted)) best = at;
  }
  return best;
}

// Reads `ys` at `x` along straight lines between the points, and beyond the two ends.
function interpolate(xs, ys, x) {
  if (xs.length < 2) return ys[0] + (x - xs[0]);
  const found = xs.findIndex((each) => each >= x);
  const after = found < 0 ? xs.length - 1 : Math.max(1, found);
  return ys[after - 1] + ((ys[after] - ys[after - 1]) * (x - xs[after - 1])) / (xs[after] - xs[after - 1]);
}

// The horizontal axis of a series or a waterfall, in steps or in simulation time.
export class Timeline {
  constructor(axis, restarts) {
    Object.assign(this, { steps: axis.values, times: axis.times, restarts });
    const timed = [...this.steps.keys()].filter((at) => Number.isFinite(this.times[at]));
    const [steps, times] = [this.steps, this.times].map((values) => timed.map((at) => values[at]));
    this.byTime = view.byTime && times.length > 0 && times.every((time, at) => !at || time > times[at - 1]);
    this.position = (step) => (this.byTime ? interpolate(steps, times, step) : step);
    this.positions = this.steps.map((step, at) =>
      this.byTime && Number.isFinite(this.times[at]) ? this.times[at] : this.position(step),
    );
    this.label = this.byTime ? "time" : axisLabel(axis);
    this.scale = this.scaleFrom(this.positions[0] ?? 0, this.positions.at(-1) ?? 1);
  }

  scaleFrom(start, end) {
    return new Scale(start, end, { whole: !this.byTime });
  }

  moment(at) {
    return moment(this.steps[at], this.times[at]);
  }

  #stepAt(share) {
    return this.steps[nearest(this.positions, this.scale.value(share))];
  }

  // The parts of a scene that all plots over time have in common.
  get scene() {
    const scene = {
      x: this.scale,
      xLabel: this.label,
      paintOver: (...frame) => this.#paintMarkers(...frame),
    };
    if (!this.steps.length) return scene;
    // A zoom that reaches the right edge stays open there, and so follows the run.
    const zoom = ([left, right]) =>
      zoomTo(this.#stepAt(left), right > 0.99 ? view.last : this.#stepAt(right));
    return { ...scene, zoom, click: (share) => goTo(this.#stepAt(share)) };
  }

  #paintMarkers(ctx, width, height) {
    const mark = (step, colour, dashes, label) => {
      const x = this.scale.share(this.position(step)) * width;
      if (!(x >= 0 && x <= width)) return;
      ctx.strokeStyle = ctx.fillStyle = colour;
      ctx.setLineDash(dashes);
      ctx.stroke(new Path2D(`M ${Math.round(x) + 0.5} 0 v ${height}`));
      if (x > width - 46) return;
      ctx.setLineDash([]);
      Object.assign(ctx, { strokeStyle: BACKGROUND, lineWidth: 3 }).strokeText(label, x + 4, 8);
      Object.assign(ctx, { lineWidth: 1 }).fillText(label, x + 4, 8);
    };
    for (const step of this.restarts)
      mark(step, "#d2a6ff", [4, 3], this.restarts.length < 4 ? "restart" : "");
    if (view.step !== null) mark(view.step, "#ffffff", [], "");
  }
}
