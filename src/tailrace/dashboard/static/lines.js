// The drawers of series, curves and bars.

import { Chart, COLOURS, nearest, Timeline } from "./chart.js";
import { axisLabel, number, percent, valueHeading } from "./format.js";
import { Scale } from "./scales.js";

const LINES_AT_FIRST = 3;

// A value between two gaps is on no line, so it gets a dot even where the others have none.
function dotted(chart, series, all) {
  const values = chart.data[series];
  const missing = (at) => (values[at] ?? null) === null;
  return all ? null : [...values.keys()].filter((at) => !missing(at) && missing(at - 1) && missing(at + 1));
}

function shares(values, scale) {
  return Array.from(values, (value) => (Number.isFinite(scale.share(value)) ? scale.share(value) : null));
}

// The lower and the upper edge of a line's band. On a logarithmic scale they are those of its magnitude.
function edges({ values, errors }, logarithmic) {
  const edge = (side) => (value, at) =>
    logarithmic ? Math.max(0, Math.abs(value) + side * errors[at]) : value + side * errors[at];
  return [-1, 1].map((side) => Array.from(values, edge(side)));
}

// All three arrays are shares of the axes. A point without an error leaves a gap.
function paintBand(ctx, width, height, across, lower, upper) {
  const path = new Path2D();
  const isKnown = (at) => Number.isFinite(upper[at]);
  const corner = (edge, at) => [width * across[at], height * (1 - Math.max(-1, edge[at]))];
  for (let at = 1; at < across.length; at++) {
    if (!isKnown(at - 1) || !isKnown(at)) continue;
    path.moveTo(...corner(lower, at - 1));
    for (const point of [corner(lower, at), corner(upper, at), corner(upper, at - 1)]) path.lineTo(...point);
  }
  ctx.clip(new Path2D(`M 0 0 H ${width} V ${height} H 0 Z`));
  ctx.fillStyle = `${COLOURS[0]}40`;
  ctx.fill(path);
}

export function drawLines(tile, first) {
  const series = first.lines.map((_, place) => ({
    stroke: COLOURS[place],
    width: 1.6,
    pxAlign: 0,
    points: { size: 4, space: 12, fill: COLOURS[place], filter: dotted },
  }));
  const chart = new Chart(tile.area, { series });
  const isLogarithmic = tile.addSwitch("log", "Logarithmic scale, of the magnitude", first.logarithmic);
  const isShown = first.lines.map((line, place) =>
    first.lines.length > 1 ? tile.addLegend(line.name, COLOURS[place], place < LINES_AT_FIRST) : () => true,
  );

  function overSteps(plot, restarts) {
    const timeline = new Timeline(plot.x, restarts);
    const paintBehind = (ctx, width, height) => {
      ctx.fillStyle = "#47242c";
      for (const [firstStep, lastStep] of plot.fired) {
        const [left, right] = [firstStep - 0.5, lastStep + 0.5].map(
          (step) => width * Math.min(1, Math.max(0, timeline.scale.share(timeline.position(step)))),
        );
        ctx.fillRect(left, 0, Math.max(1, right - left), height);
      }
    };
    return {
      ...timeline.scene,
      paintBehind,
      positions: timeline.positions,
      place: (at) => timeline.moment(at),
    };
  }

  function alongAxis({ x: axis }) {
    const whole = axis.values.every(Number.isInteger);
    // A zoom is kept as distances from the curve's start, so that it goes along with a moving window.
    const start = axis.values[0];
    const x = new Scale(...(tile.zoomed?.x.map((at) => at + start) ?? [start, axis.values.at(-1)]), { whole });
    const zoom = (ends) => tile.zoomTo({ x: ends.map((share) => x.value(share) - start) });
    const place = (at) => `${axis.name} = ${x.spell(axis.values[at], 6)} ${axis.units}`;
    return { x, xLabel: axisLabel(axis), zoom, positions: axis.values, place };
  }

  function update(plot, sheet) {
    const scene = plot.kind === "series" ? overSteps(plot, sheet.restarts) : alongAxis(plot);
    const across = shares(scene.positions, scene.x);
    const lines = plot.lines.filter((_, place) => isShown[place]());
    const visible = (values) => values.filter((_, at) => across[at] >= 0 && across[at] <= 1);
    const inView = lines.map((line) => visible(line.values));
    const hasNegatives = inView.some((values) => values.some((value) => value < 0));
    const logarithmic = isLogarithmic(first.logarithmic && !hasNegatives);
    const band = lines[0]?.errors?.some(Number.isFinite) ? edges(lines[0], logarithmic) : [];
    const y = Scale.around([...inView, ...band.map(visible)], logarithmic);
    const notes = [logarithmic && hasNegatives && "magnitudes", band.length && "band: ± error"];
    tile.footnote(notes.filter(Boolean).join(" · "));
    const paintBehind = (...frame) => {
      scene.paintBehind?.(...frame);
      if (band.length) paintBand(...frame, across, ...band.map((edge) => edge.map((value) => y.share(value))));
    };
    const data = [
      across,
      ...plot.lines.map((line, place) =>
        shares(line.values, y).map((share) => (isShown[place]() ? share : null)),
      ),
    ];
    const describe = (share) => {
      const at = nearest(across, share);
      const error = ({ errors }) => (Number.isFinite(errors?.[at]) ? `± ${number(errors[at], 3)}` : "");
      const values = lines.map((line) => `${line.name} ${y.spell(line.values[at] ?? NaN, 7)} ${error(line)}`.trim());
      return across.length ? [scene.place(at), ...values].join("\n") : "";
    };
    chart.show({ ...scene, y, data, describe, paintBehind });
  }

  function table({ x, lines, title, thinned }) {
    const columns = [[axisLabel(x), x.values], ...(x.times?.some(Number.isFinite) ? [["time", x.times]] : [])];
    columns.push(...lines.map((line) => [valueHeading(line.name || title || "value", thinned), line.values]));
    if (lines[0].errors) columns.push(["error", lines[0].errors]);
    const rows = Array.from(x.values, (_, at) => columns.map(([, values]) => values[at]));
    return [columns.map(([heading]) => heading), ...rows];
  }

  return { chart, update, table };
}

export function drawBars(tile) {
  const chart = new Chart(tile.area, {});

  function update({ shares }) {
    const x = new Scale(-0.5, shares.length - 0.5, { whole: true });
    const y = new Scale(0, 115 * Math.max(...shares, 1e-12));
    const paintOver = (ctx, width, height) => {
      const slot = width / shares.length;
      ctx.textAlign = "center";
      shares.forEach((share, mode) => {
        const top = height * (1 - y.share(100 * share));
        ctx.fillStyle = COLOURS[Math.min(mode, COLOURS.length - 1)];
        ctx.fillRect(slot * (mode + 0.1), top, slot * 0.8, Math.max(1, height - top));
        const label = `${number(100 * share, 2)}%`;
        if (ctx.measureText(label).width < slot) ctx.fillText(label, slot * (mode + 0.5), top - 8);
      });
    };
    const describe = (share) => {
      const mode = Math.min(shares.length - 1, Math.max(0, Math.round(x.value(share))));
      return `mode ${mode}\n${percent(shares[mode] ?? NaN)}`;
    };
    chart.show({ x, y, xLabel: "mode", paintOver, describe });
  }

  return { chart, update, table: ({ shares }) => [["mode", "share"], ...shares.entries()] };
}
