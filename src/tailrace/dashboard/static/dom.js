// Building and updating elements. Strings become text nodes, so a name is never markup.

export const byId = (id) => document.getElementById(id);

export function element(tag, className = "", ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

export function button(label, hint, onclick) {
  return Object.assign(element("button", "", label), { type: "button", title: hint, onclick });
}

// A selection that was forgotten must not freeze a part of the page for ever.
const SELECTION_HOLDS_MS = 60000;
let selectedAt = 0;
for (const kind of ["selectstart", "pointerup"])
  addEventListener(kind, () => (selectedAt = performance.now()));

function isSelected(target) {
  const selection = getSelection();
  const isRecent = performance.now() - selectedAt < SELECTION_HOLDS_MS;
  return isRecent && !selection.isCollapsed && selection.getRangeAt(0).intersectsNode(target);
}

// Text that the viewer has selected stays as it is, so that it can be copied.
export function write(target, text) {
  if (target.textContent !== text && !isSelected(target)) target.textContent = text;
}

// Shows a state and its detail. A change of state matters more than a selection, so it always shows.
export function showCondition(word, detail, condition) {
  if (word.textContent !== condition.state) {
    word.textContent = condition.state;
    detail.textContent = condition.detail;
  }
  word.className = `state ${condition.tone}`;
  write(detail, condition.detail);
  detail.title = condition.detail;
}

// Gives `parent` that many children. Elements are reused, so that a click or a hover survives an update.
export function children(parent, count, tag) {
  while (parent.children.length > count) parent.lastChild.remove();
  while (parent.children.length < count) parent.append(element(tag));
  return [...parent.children];
}

// A row is {cells, className, onclick}. A cell is a string or {text, className, share}, with a share as a bar.
export function fillTable(table, rows) {
  table.hidden = !rows.length;
  if (isSelected(table)) return;
  children(table.tBodies[0], rows.length, "tr").forEach((line, place) => {
    const { cells, className = "", onclick = null } = rows[place];
    Object.assign(line, { className, onclick, onkeydown: (event) => event.key === "Enter" && onclick?.() });
    if (onclick) line.tabIndex = 0;
    children(line, cells.length, "td").forEach((cell, column) => {
      const { text = cells[column], className = "", share } = cells[column];
      write(cell, text);
      cell.className = share === undefined ? className : `${className} meter`;
      cell.style.setProperty("--share", `${Math.min(100, (share ?? 0) * 100)}%`);
    });
  });
}

export function showTooltip(text, x, y) {
  const tooltip = byId("tooltip");
  tooltip.hidden = !text;
  tooltip.textContent = text;
  if (!text) return;
  tooltip.style.left = `${Math.max(4, Math.min(x + 14, innerWidth - tooltip.offsetWidth - 20))}px`;
  tooltip.style.top = `${Math.max(4, y - tooltip.offsetHeight - 10)}px`;
}
