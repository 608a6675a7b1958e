// Maps values to shares of an axis, from 0 to 1, and finds its ticks.
//
// uPlot sees only the shares. Its own ticks fail for numbers such as 1e300, or for a drift of 1e-12.

import { number } from "./format.js";

function roundNumbers(low, high, count, leastGap) {
  const rough = Math.max((high / 2 - low / 2) / (count / 2), leastGap);
  const power = 10 ** Math.floor(Math.log10(rough));
  const gap = power * [1, 2, 5, 10].find((lead) => lead * power >= rough * 0.8);
  const first = Math.ceil(low / gap);
  const length = Math.min(Math.floor(high / gap) - first + 1, 2 * count + 2);
  return Array.from({ length }, (_, place) => (first + place) * gap);
}

// The lowest and highest of the finite values, or of their magnitudes above zero. Null if there are none.
export function extent(arrays, logarithmic = false) {
  let [low, high] = [Infinity, -Infinity];
  for (const values of arrays) {
    for (const signed of values) {
      const value = logarithmic ? Math.abs(signed) || NaN : signed;
      if (!Number.isFinite(value)) continue;
      if (value < low) low = value;
      if (value > high) high = value;
    }
  }
  return low <= high ? [low, high] : null;
}

export class Scale {
  // `start` may be above `end`. A logarithmic scale shows magnitudes. A whole one has only whole ticks.
  constructor(start, end, { logarithmic = false, whole = false } = {}) {
    Object.assign(this, { logarithmic, whole });
    // Halves are kept, since the difference of two large numbers could overflow.
    [this.from, this.to] = [start, end].map((value) => this.#half(value));
    if (this.from === this.to) {
      const margin = logarithmic || whole ? 0.25 : Math.abs(this.from) / 10 || 0.5;
      [this.from, this.to] = [this.from - margin, this.to + margin];
    }
  }

  // A scale that holds all the values, with a margin at each end.
  static around(arrays, logarithmic) {
    const tight = new Scale(...(extent(arrays, logarithmic) ?? [1, 1]), { logarithmic });
    const margin = (tight.to - tight.from) * 0.07;
    return Object.assign(tight, { from: tight.from - margin, to: tight.to + margin });
  }

  #half(value) {
    return (this.logarithmic ? Math.log10(Math.abs(value)) : value) / 2;
  }

  share(value) {
    return (this.#half(value) - this.from) / (this.to - this.from);
  }

  value(share) {
    const value = 2 * (this.from + share * (this.to - this.from));
    return this.logarithmic ? 10 ** value : value;
  }

  ticks(count) {
    const [low, high] = [this.value(0), this.value(1)].sort((a, b) => a - b);
    const decades = Math.log10(high) - Math.log10(low);
    if (!this.logarithmic || decades < 1) return roundNumbers(low, high, count, this.whole ? 1 : 0);
    if (decades > count / 2.5)
      return roundNumbers(Math.log10(low), Math.log10(high), count, 1).map((n) => 10 ** n);
    return roundNumbers(Math.log10(low) - 1, Math.log10(high), 2 * count, 1)
      .flatMap((power) => [1, 2, 5].map((lead) => lead * 10 ** power))
      .filter((tick) => low <= tick && tick <= high);
  }

  // Spells a value with at least `digits` digits, and with more where the scale needs them to tell values apart.
  spell(value, digits = 4) {
    if (this.whole && Number.isInteger(value)) return String(value);
    const width = Math.abs(this.value(1) / 2 - this.value(0) / 2);
    const shared = Math.log10(Math.abs(value) / width) || 0;
    return number(value, Math.round(Math.min(16, Math.max(digits, digits - 1 + shared))));
  }
}
