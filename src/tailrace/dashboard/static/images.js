// The drawer of pictures and waterfalls.

import { CHARACTER_PX, Chart, MUTED, Timeline } from "./chart.js";
import { element } from "./dom.js";
import { axisLabel, valueHeading } from "./format.js";
import { extent, Scale } from "./scales.js";

const SEQUENTIAL = [
  [68, 1, 84],
  [59, 82, 139],
  [33, 145, 140],
  [94, 201, 98],
  [253, 231, 37],
];
const DIVERGING = [
  [205, 245, 255],
  [70, 175, 245],
  [25, 80, 160],
  [13, 17, 26],
  [165, 50, 45],
  [250, 135, 50],
  [255, 240, 170],
];
const LEVELS = 255;
const NOT_FINITE_COLOUR = [255, 0, 255];
const NO_VALUE = LEVELS + 1;
const MOST_DECADES = 12;
const MOST_ASPECT = 16;

// The colour of each level. The one after the last is for NaN and infinity, and `NO_VALUE` has none.
function palette(stops) {
  const blend = (level) => {
    const at = (level / (LEVELS - 1)) * (stops.length - 1);
    const [below, above] = [stops[Math.floor(at)], stops[Math.ceil(at)]];
    return below.map((channel, place) => channel + (above[place] - channel) * (at % 1));
  };
  return [...Array.from({ length: LEVELS }, (_, level) => blend(level)), NOT_FINITE_COLOUR];
}

// Values of both signs get a scale with zero in the middle.
function colourScale(values, logarithmic) {
  const [low, high] = extent([values], logarithmic) ?? [1, 1];
  if (logarithmic)
    return [new Scale(Math.max(low, high / 10 ** MOST_DECADES), high, { logarithmic }), SEQUENTIAL];
  const largest = Math.max(-low, high);
  return low < 0 && high > 0 ? [new Scale(-largest, largest), DIVERGING] : [new Scale(low, high), SEQUENTIAL];
}

// The borders of the cells that have these middles.
function borders(middles) {
  if (middles.length < 2) return [(middles[0] ?? 0) - 0.5, (middles[0] ?? 0) + 0.5];
  const inner = Array.from(middles.subarray(1), (middle, at) => (middle + middles[at]) / 2);
  return [2 * middles[0] - inner[0], ...inner, 2 * middles.at(-1) - inner.at(-1)];
}

// For each pixel along an axis, the first and the last cell that it shows. Every cell in view has a pixel.
function cellsOfPixels(cellBorders, scale, pixels) {
  const cells = Array.from({ length: pixels }, () => [Infinity, -Infinity]);
  for (let cell = 0; cell < cellBorders.length - 1; cell++) {
    const [start, end] = [cell, cell + 1]
      .map((at) => scale.share(cellBorders[at]) * pixels)
      .sort((a, b) => a - b);
    if (end <= 0 || start >= pixels) continue;
    const first = Math.min(pixels - 1, Math.max(0, Math.round(start)));
    for (let pixel = first; pixel < Math.min(pixels, Math.max(first + 1, Math.round(end))); pixel++) {
      cells[pixel] = [Math.min(cells[pixel][0], cell), cell];
    }
  }
  return cells;
}

// An image's cells on a grid of pixels. Of cells that share a pixel, the one that stands out most is shown.
class Raster {
  constructor(plot, colours, across, upwards) {
    Object.assign(this, { across, upwards, columns: plot.x.values.length });
    const level = (value) => Math.round(Math.min(1, Math.max(0, colours.share(value))) * (LEVELS - 1));
    this.levels = Uint16Array.from(plot.values, (value) => (Number.isFinite(value) ? level(value) : LEVELS));
    const isFilled = (cell) => plot.counts?.[cell % this.columns] !== 0;
    this.levels = this.levels.map((level, cell) => (isFilled(cell) ? level : NO_VALUE));
    const filled = this.levels.filter((level) => level !== NO_VALUE).sort();
    const median = filled[filled.length >> 1];
    this.prominence = Int32Array.from(this.levels, (level, cell) => {
      if (level >= LEVELS) return level === NO_VALUE ? -1 : LEVELS ** 2;
      const burst = Math.max(this.#burst(cell, 1), plot.counts ? 0 : this.#burst(cell, this.columns));
      return LEVELS * burst + Math.abs(level - median);
    });
  }

  // How far a cell lies outside the levels a little before and after it: in its row, or in its column if
  // the stride is a row's length.
  #burst(cell, stride) {
    const column = cell % this.columns;
    const around = [-2, 2]
      .filter((offset) => stride > 1 || (column + offset >= 0 && column + offset < this.columns))
      .map((offset) => this.levels[cell + offset * stride])
      .filter((level) => level < LEVELS);
    const level = this.levels[cell];
    return around.length ? Math.max(0, level - Math.max(...around), Math.min(...around) - level) : 0;
  }

  // The cell's place among the image's values, or -1.
  cellAt(x, y) {
    const [rows, columns] = [this.upwards[y], this.across[x]];
    let best = -1;
    for (let row = rows[0]; row <= rows[1]; row++) {
      for (let cell = row * this.columns + columns[0]; cell <= row * this.columns + columns[1]; cell++) {
        if (best < 0 || this.prominence[cell] > this.prominence[best]) best = cell;
      }
    }
    return best;
  }

  toCanvas(colours) {
    const [width, height] = [this.across.length, this.upwards.length];
    const image = new ImageData(width, height);
    const pixels = new Uint32Array(image.data.buffer);
    const packed = new Uint32Array(
      Uint8ClampedArray.from(colours.flatMap((colour) => [...colour, 255])).buffer,
    );
    for (let y = 0; y < height; y++) {
      for (let x = 0; x < width; x++)
        pixels[(height - 1 - y) * width + x] = packed[this.levels[this.cellAt(x, y)]] ?? 0;
    }
    const canvas = Object.assign(element("canvas"), { width, height });
    canvas.getContext("2d").putImageData(image, 0, 0);
    return canvas;
  }
}

function paintColourBar(ctx, left, height, colours, stops, ticks) {
  const ramp = ctx.createLinearGradient(0, height, 0, 0);
  stops.forEach((stop, place) => ramp.addColorStop(place / (stops.length - 1), `rgb(${stop})`));
  ctx.fillStyle = ramp;
  ctx.fillRect(left, 0, 8, height);
  ctx.fillStyle = MUTED;
  const roomy = height > 80 ? ticks : [ticks[0], ticks.at(-1)];
  for (const tick of ticks.length ? roomy : [])
    ctx.fillText(colours.spell(tick), left + 12, height * (1 - colours.share(tick)));
}

function paintMarks(ctx, width, height, marks, x, y) {
  for (const mark of marks) {
    const [across, up] = [x.share(mark.x), y.share(mark.y)];
    if (Math.min(across, up) < 0 || Math.max(across, up) > 1) continue;
    const ring = new Path2D();
    ring.arc(across * width, (1 - up) * height, 9, 0, 2 * Math.PI);
    for (const [strokeStyle, lineWidth] of [
      ["#000000", 4.5],
      ["#ffffff", 2],
    ]) {
      Object.assign(ctx, { strokeStyle, lineWidth }).stroke(ring);
    }
  }
}

const proportions = (x, y) => Math.abs((x.value(1) - x.value(0)) / (y.value(1) - y.value(0)));
const wholeScale = (axis, [start, end]) => new Scale(start, end, { whole: axis.is_index });
const ends = (values) => [values[0], values.at(-1)];

export function drawImage(tile, first) {
  const chart = new Chart(tile.area, { isArea: true });
  const isLogarithmic = tile.addSwitch("log", "Logarithmic colours, of the magnitude", first.logarithmic);
  // A sliver would be unreadable at its true proportions, and axes in different units have none.
  const aspect = proportions(
    ...[first.x, first.y].map((axis) => wholeScale(axis, ends(borders(axis.values)))),
  );
  const hasProportions = first.x.units === first.y.units && Math.max(aspect, 1 / aspect) <= MOST_ASPECT;
  const isToScale =
    first.kind === "picture" && tile.addSwitch("1:1", "The same scale on both axes", hasProportions);

  function picture(plot) {
    const [xBorders, yBorders] = [borders(plot.x.values), borders(plot.y.values)];
    // A zoom is kept as distances from the picture's corner, so that it goes along with a moving window.
    const [xCorner, yCorner] = [xBorders[0], yBorders[0]];
    const x = wholeScale(plot.x, tile.zoomed?.x.map((at) => at + xCorner) ?? ends(xBorders));
    // Indices run downwards, as in a matrix, and coordinates upwards.
    const y = wholeScale(
      plot.y,
      tile.zoomed?.y.map((at) => at + yCorner) ??
        (plot.y.is_index ? ends(yBorders).reverse() : ends(yBorders)),
    );
    return {
      ...{ x, y, xBorders, yBorders, xLabel: axisLabel(plot.x), aspect: isToScale() && proportions(x, y) },
      zoom: (across, up) =>
        tile.zoomTo({
          x: across.map((at) => x.value(at) - xCorner),
          y: up.map((at) => y.value(at) - yCorner),
        }),
      paintOver: (ctx, width, height) => paintMarks(ctx, width, height, plot.marks, x, y),
      column: (at) => `${plot.x.name} = ${x.spell(plot.x.values[at], 5)} ${plot.x.units}`.trim(),
    };
  }

  function waterfall(plot, restarts) {
    const timeline = new Timeline(plot.x, restarts);
    const [xBorders, yBorders] = [borders(timeline.positions), borders(plot.y.values)];
    timeline.scale = timeline.scaleFrom(...ends(xBorders));
    const y = wholeScale(plot.y, ends(yBorders));
    const [firsts, lasts] = [plot.x.values, plot.last_steps];
    const column = (at) => (lasts[at] > firsts[at] ? `steps ${firsts[at]} to ${lasts[at]}` : timeline.moment(at));
    const most = Math.max(0, ...plot.counts);
    const pooling = most > 1 ? `extremes of up to ${most} steps` : "";
    return { ...timeline.scene, y, xBorders, yBorders, column, pooling };
  }

  function update(plot, sheet) {
    const scene = plot.kind === "picture" ? picture(plot) : waterfall(plot, sheet.restarts);
    const hasNegatives = plot.values.some((value) => value < 0);
    const [colours, stops] = colourScale(plot.values, isLogarithmic(first.logarithmic && !hasNegatives));
    const ticks = colours.ticks(4);
    let raster = null;
    const paintBehind = (ctx, width, height) => {
      const [wide, high] = [width, height].map((length) =>
        Math.max(1, Math.round(length * devicePixelRatio)),
      );
      const across = cellsOfPixels(scene.xBorders, scene.x, wide);
      raster = new Raster(plot, colours, across, cellsOfPixels(scene.yBorders, scene.y, high));
      if (plot.values.length) ctx.drawImage(raster.toCanvas(palette(stops)), 0, 0, width, height);
      paintColourBar(ctx, width + 8, height, colours, stops, ticks);
    };
    const describe = (across, up) => {
      if (!raster || !plot.values.length) return "";
      const pixel = (share, pixels) =>
        Math.min(pixels.length - 1, Math.max(0, Math.floor(share * pixels.length)));
      const cell = raster.cellAt(pixel(across, raster.across), pixel(up, raster.upwards));
      if (cell < 0) return "";
      const column = cell % raster.columns;
      if (plot.counts?.[column] === 0) return `${scene.column(column)}\nno value`;
      const block = [plot.block[0], plot.counts?.[column] ?? plot.block[1]];
      const row = `${plot.y.name} = ${scene.y.spell(plot.y.values[Math.floor(cell / raster.columns)], 5)} ${plot.y.units}`;
      const pooled = Math.max(...block) > 1 ? ` (extreme of ${block.join(" × ")} cells)` : "";
      return `${row.trim()}, ${scene.column(column)}\n${colours.spell(plot.values[cell], 7)}${pooled}`;
    };
    const rightPx = 24 + CHARACTER_PX * Math.max(3, ...ticks.map((tick) => colours.spell(tick).length));
    chart.show({ ...scene, yLabel: axisLabel(plot.y), rightPx, paintBehind, describe });
    tile.remark(plot.marks.map((mark) => `◯ ${mark.name}`).join("  "));
    tile.footnote([scene.pooling, colours.logarithmic && hasNegatives && "magnitudes"].filter(Boolean).join(", "));
  }

  // One line for each cell, which any tool can read and pivot. Where a waterfall's columns stand for
  // several steps, each line also has the last of them.
  function table({ x, y, title, values, counts, last_steps, thinned }) {
    const isPooled = counts?.some((count) => count > 1);
    const perColumn = [...(isPooled ? [["last step", last_steps]] : []), ...(x.times ? [["time", x.times]] : [])];
    const heading = valueHeading(title || "value", thinned);
    const rows = [[axisLabel(y), axisLabel(x), heading, ...perColumn.map(([name]) => name)]];
    values.forEach((value, cell) => {
      const [row, column] = [Math.floor(cell / x.values.length), cell % x.values.length];
      if (counts?.[column] === 0) return;
      rows.push([y.values[row], x.values[column], value, ...perColumn.map(([, cells]) => cells[column])]);
    });
    return rows;
  }

  return { chart, update, table };
}
