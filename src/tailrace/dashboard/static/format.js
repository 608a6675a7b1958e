// Numbers and names as the page spells them.

export function number(value, digits = 4) {
  const rounded = Number(value.toPrecision(digits));
  const plain = rounded === 0 || (Math.abs(rounded) >= 1e-3 && Math.abs(rounded) < 1e6);
  return plain ? String(rounded) : rounded.toExponential().replace("e+", "e");
}

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${number(bytes / 1000 ** power, 3)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export const duration = (seconds) => (seconds < 1 ? `${number(seconds * 1000, 2)} ms` : `${number(seconds, 3)} s`);
export const percent = (share) => `${number(share * 100, 3)}%`;
export const count = (value) => value.toLocaleString("en");
export const counted = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;
export const named = ({ job, analysis }) => `${job} / ${analysis}`;
export const axisLabel = ({ name, units }) => (units ? `${name} (${units})` : name);
export const valueHeading = (name, thinned) => (thinned ? `${name} (thinned: ${thinned})` : name);
export const moment = (step, time) =>
  `step ${step}${Number.isFinite(time) ? ` · t = ${number(time, 6)}` : ""}`;
export const clock = (unixS) =>
  new Date(unixS * 1000).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" });
