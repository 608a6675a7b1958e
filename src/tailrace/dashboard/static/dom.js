// Building elements and formatting numbers. Strings become text nodes, so a name is never markup.

export const byId = (id) => document.getElementById(id);

export function element(tag, className = "", ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

// Leaves unchanged text alone, so that it stays selected and a screen reader does not repeat it.
export function write(target, text) {
  if (target.textContent !== String(text)) target.textContent = text;
}

export function fillTable(table, headings, rows, empty) {
  const cells = (tag, values) => values.map((value) => element(tag, "", value));
  const body = rows.map(({ className, values }) => element("tr", className, ...cells("td", values)));
  if (rows.length) table.replaceChildren(element("tr", "", ...cells("th", headings)), ...body);
  else table.replaceChildren(element("tr", "", element("td", "muted", empty)));
}

export function meter(share, label) {
  const fill = element("i");
  fill.style.width = `${Math.min(100, share * 100)}%`;
  return element("span", "meter", fill, element("span", "", label));
}

export function number(value, digits = 4) {
  const rounded = Number(value.toPrecision(digits));
  const plain = rounded === 0 || (Math.abs(rounded) >= 1e-3 && Math.abs(rounded) < 1e6);
  return plain ? String(rounded) : rounded.toExponential().replace("e+", "e");
}

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${number(bytes / 1000 ** power, 3)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export const percent = (share) => `${number(share * 100, 3)}%`;
