// Saving a plot as a file. It happens in the browser, so the viewing token is all that it takes.

import { BACKGROUND, FONT, MUTED } from "./chart.js";
import { element } from "./dom.js";

const HEADING_PX = 50;
const MARGIN_PX = 10;

function download(blob, name) {
  const href = URL.createObjectURL(blob);
  Object.assign(element("a"), { href, download: name.replace(/[^\p{L}\p{N}.]+/gu, "-") }).click();
  URL.revokeObjectURL(href);
}

// `legend` has a text and a colour for each line.
export function savePng(name, canvas, heading, caption, legend) {
  const ratio = devicePixelRatio;
  const sheet = element("canvas");
  const ctx = sheet.getContext("2d");
  const texts = [[caption, MUTED], ...legend];
  const boldFont = "bold 14px system-ui, sans-serif";
  const widthOf = (text, font) => Object.assign(ctx, { font }).measureText(text).width;
  const captionPx = texts.reduce((sum, [text]) => sum + widthOf(text, FONT) + MARGIN_PX, 0);
  const textPx = Math.max(widthOf(heading, boldFont), captionPx);
  sheet.width = Math.max(canvas.width, textPx * ratio) + 2 * MARGIN_PX * ratio;
  sheet.height = canvas.height + (HEADING_PX + MARGIN_PX) * ratio;
  ctx.fillStyle = BACKGROUND;
  ctx.fillRect(0, 0, sheet.width, sheet.height);
  ctx.drawImage(canvas, MARGIN_PX * ratio, HEADING_PX * ratio);
  ctx.scale(ratio, ratio);
  Object.assign(ctx, { font: boldFont, fillStyle: "#e3e9f1" }).fillText(heading, MARGIN_PX, 22);
  let left = MARGIN_PX;
  for (const [text, fillStyle] of texts) {
    Object.assign(ctx, { font: FONT, fillStyle }).fillText(text, left, 40);
    left += widthOf(text, FONT) + MARGIN_PX;
  }
  sheet.toBlob((blob) => download(blob, `${name}.png`));
}

// A spreadsheet would run text that starts like a formula, so such text gets an apostrophe in front.
function field(value) {
  if (typeof value !== "string") return String(value);
  return `"${value.replace(/^(?=\s*[=+\-@])/, "'").replaceAll('"', '""')}"`;
}

export function saveCsv(name, rows) {
  const text = rows.map((row) => `${row.map(field).join(",")}\r\n`).join("");
  download(new Blob([text], { type: "text/csv" }), `${name}.csv`);
}
