// One drawer for each type of plot in plots.py. Each fills a box, and returns how to update and end it.

import { element, number, percent, write } from "./dom.js";

const COLOURS = ["#4cc2ff", "#ffb454", "#7ee0a3", "#d2a6ff", "#ff8fb1", "#e6e07a", "#8f9dff", "#c5ced9"];
const AXIS = {
  stroke: "#93a1b3",
  font: "11px system-ui, sans-serif",
  grid: { stroke: "#222c39", width: 1 },
  ticks: { show: false },
};
const SEQUENTIAL = [[68, 1, 84], [59, 82, 139], [33, 145, 140], [94, 201, 98], [253, 231, 37]];
const DIVERGING = [
  [205, 245, 255], [70, 175, 245], [25, 80, 160], [13, 17, 26], [165, 50, 45], [250, 135, 50], [255, 240, 170],
];
const NOT_FINITE = 255;
const NOT_FINITE_COLOUR = [255, 0, 255];

// uPlot finds ticks only for moderate numbers, so it gets the data in units of a power of ten.
function unitOf(lines) {
  const largest = Math.max(...lines.flatMap((line) => line.values).map(Math.abs));
  return largest > 1e5 || (largest > 1e-300 && largest < 1e-3) ? 10 ** Math.floor(Math.log10(largest)) : 1;
}

function paddedRange(_, low, high) {
  if (low === null) return [0, 1];
  const margin = high > low ? Math.max((high - low) * 0.08, Math.abs(high) * 1e-7) : Math.abs(high) / 10 || 1;
  return [low - margin, high + margin];
}

// A value between two gaps is on no line, so it gets a dot even where the others have none.
function dotted(chart, series, all) {
  const values = chart.data[series];
  const missing = (at) => (values[at] ?? null) === null;
  return all ? null : [...values.keys()].filter((at) => !missing(at) && missing(at - 1) && missing(at + 1));
}

function drawLines(box, first) {
  let unit = 1;
  let marked = [];
  const logarithmic = first.kind === "spectrum";
  const label = (value, digits) => number(logarithmic ? 10 ** value : value * unit, digits);
  const shade = (chart) => {
    const { ctx, bbox } = chart;
    ctx.save();
    ctx.fillStyle = "#ff5d5d30";
    for (const span of marked) {
      const [left, right] = [span[0] - 0.5, span[1] + 0.5].map((step) =>
        Math.min(Math.max(chart.valToPos(step, "x", true), bbox.left), bbox.left + bbox.width),
      );
      ctx.fillRect(left, bbox.top, right - left, bbox.height);
    }
    ctx.restore();
  };
  const whole = [0, 1, 2, 3, 4, 5, 6, 7, 8].flatMap((power) => [1, 2, 5].map((lead) => lead * 10 ** power));
  const area = element("div", "area");
  const key = element("p", "key");
  box.append(area, key);
  const readout = (chart) => {
    const at = chart.cursor.idx;
    const across = first.kind === "series" ? "step" : "index";
    const entries = first.lines.map((line, place) => {
      const value = chart.data[place + 1]?.[at] ?? null;
      const entry = element("span", "", line.name, value === null ? "" : ` ${label(value, 6)}`);
      entry.style.color = COLOURS[place];
      return entry;
    });
    key.replaceChildren(...entries, element("span", "across", `by ${across} ${chart.data[0][at] ?? ""}`));
  };
  const chart = new uPlot(
    {
      width: 100,
      height: 100,
      padding: [8, 14, 0, 0],
      legend: { show: false },
      cursor: { y: false, drag: { x: false } },
      scales: { x: { time: false }, y: { range: paddedRange } },
      axes: [
        { ...AXIS, size: 22, incrs: whole },
        {
          ...AXIS,
          ...(logarithmic && { incrs: whole }),
          space: (_chart, _axis, _low, _high, height) => Math.min(30, height / 4),
          size: (_, labels) => 14 + 6.5 * Math.max(3, ...(labels ?? []).map((text) => text.length)),
          values: (_, ticks) => ticks.map((tick) => (logarithmic ? `1e${tick}` : label(tick, 9))),
        },
      ],
      series: [
        {},
        ...first.lines.map((_, place) => ({ stroke: COLOURS[place], width: 1.6, points: { size: 4, filter: dotted } })),
      ],
      hooks: { drawClear: [shade], setCursor: [readout], setData: [readout] },
    },
    [[], ...first.lines.map(() => [])],
    area,
  );
  const observer = new ResizeObserver(() => chart.setSize({ width: area.clientWidth, height: area.clientHeight }));
  observer.observe(area);
  return {
    update(plot) {
      unit = unitOf(plot.lines);
      marked = plot.marked;
      const scaled = (line) => line.values.map((value) => (value === null ? null : value / unit));
      chart.setData([plot.x, ...plot.lines.map(scaled)]);
    },
    end() {
      observer.disconnect();
      chart.destroy();
    },
  };
}

function drawBars(box) {
  const bars = element("div", "bars");
  box.append(bars);
  return {
    update({ shares }) {
      const drawn = shares.map((share, rank) => {
        const bar = element("i", "", element("span", "", shares.length <= 10 ? `${Math.round(share * 100)}%` : ""));
        bar.style.height = `${(share / Math.max(...shares, 1e-12)) * 100}%`;
        bar.style.background = COLOURS[rank < 3 ? rank : COLOURS.length - 1];
        bar.title = `mode ${rank}: ${percent(share ?? 0)}`;
        return bar;
      });
      bars.replaceChildren(...drawn);
    },
  };
}

function palette(stops) {
  const blend = (level) => {
    const at = (level / (NOT_FINITE - 1)) * (stops.length - 1);
    const [below, above] = [stops[Math.floor(at)], stops[Math.ceil(at)]];
    return below.map((channel, place) => channel + (above[place] - channel) * (at % 1));
  };
  return [...Array.from({ length: NOT_FINITE }, (_, level) => blend(level)), NOT_FINITE_COLOUR];
}

function drawImage(box) {
  const canvas = element("canvas");
  const [low, ramp, high] = [element("span"), element("i", "ramp"), element("span")];
  box.append(element("div", "area", canvas), element("p", "key", low, ramp, high));
  return {
    update(plot) {
      const stops = plot.low < 0 && plot.high > 0 ? DIVERGING : SEQUENTIAL;
      const colours = palette(stops);
      const levels = atob(plot.pixels);
      const image = new ImageData(levels.length / plot.rows, plot.rows);
      image.data.fill(255);
      for (let at = 0; at < levels.length; at++) image.data.set(colours[levels.charCodeAt(at)], 4 * at);
      Object.assign(canvas, { width: image.width, height: image.height });
      // A sliver would be unreadable at its true proportions.
      canvas.className = Math.abs(Math.log2(image.width / image.height)) > 2 ? "stretched" : "";
      canvas.getContext("2d").putImageData(image, 0, 0);
      ramp.style.background = `linear-gradient(to right, ${stops.map((stop) => `rgb(${stop})`)})`;
      write(low, number(plot.low));
      write(high, number(plot.high));
    },
  };
}

function drawWords(box) {
  const text = element("pre");
  box.append(text);
  return { update: (plot) => write(text, plot.text) };
}

const DRAWERS = { Lines: drawLines, Bars: drawBars, Image: drawImage, Words: drawWords };

// Keeps a box filled with plots, and builds them anew only when their form changes.
export class Figure {
  #form = "";
  #drawn = [];

  constructor(box) {
    this.box = box;
  }

  show(plots) {
    const form = JSON.stringify(plots.map((p) => [p.type, p.kind, p.title, p.lines?.map((line) => line.name)]));
    if (form !== this.#form) {
      this.#form = form;
      for (const drawn of this.#drawn) drawn.end?.();
      this.box.replaceChildren();
      this.#drawn = plots.map((plot) => {
        const figure = element("figure", plot.kind ?? plot.type.toLowerCase());
        this.box.append(figure);
        const drawn = DRAWERS[plot.type](figure, plot);
        if (plot.title) figure.append(element("figcaption", "", plot.title));
        return drawn;
      });
    }
    plots.forEach((plot, place) => this.#drawn[place].update(plot));
  }
}
