// A tile holds one plot with its switches. A figure keeps the tiles of one panel up to date with the server.

import { ask } from "./api.js";
import { button, element, write } from "./dom.js";
import { moment } from "./format.js";
import { drawImage } from "./images.js";
import { drawBars, drawLines } from "./lines.js";
import { saveCsv, savePng } from "./saving.js";
import { view, viewQuery } from "./view.js";

function drawWords(tile) {
  const text = element("pre");
  tile.area.append(text);
  const update = (plot) => {
    // A table scrolls sideways, since a wrapped row would stand under the wrong headings.
    text.style.whiteSpace = plot.text.includes("\n") ? "pre" : "";
    write(text, plot.text);
  };
  return { update };
}

// There is one for each type of plot in plots.py. Each returns its `chart`, how to `update` it, and its `table`.
const DRAWERS = {
  Lines: drawLines,
  Bars: drawBars,
  Image: drawImage,
  WaterfallImage: drawImage,
  Words: drawWords,
};

const SAVED_SIZE = { width: 960, height: 600 };

// A plane's title names its place, which follows a moving window, so its member stands for it.
const formOf = (plot) =>
  JSON.stringify([plot.type, plot.kind, plot.member ?? plot.title, plot.lines?.map((line) => line.name)]);

class Tile {
  area = element("div", "area");
  zoomed = null;
  #tools = element("span", "tools");
  #legend = element("p", "legend");
  #footnote = element("span", "footnote");
  #heading = element("span");
  #remark = element("span", "remark");
  #unzoom = button("unzoom", "Show the whole plot", () => this.zoomTo(null));
  #lines = [];
  #figure;
  #drawer;
  #shown;

  constructor(figure, plot) {
    this.#figure = figure;
    this.form = formOf(plot);
    const caption = element(
      "figcaption",
      "",
      element("span", "title", this.#heading, this.#remark),
      this.#tools,
    );
    this.box = element("figure", plot.kind ?? plot.type.toLowerCase(), caption, this.area, this.#legend);
    this.#legend.append(this.#footnote);
    this.#tools.append(Object.assign(this.#unzoom, { hidden: true }));
    this.#drawer = DRAWERS[plot.type](this, plot);
    if (!this.#drawer.chart) return;
    this.#tools.append(button("PNG", "Save the plot", () => this.#savePng()));
    this.#tools.append(button("CSV", "Save the data", () => this.#saveCsv()));
  }

  show(plot, sheet) {
    this.#shown = [plot, sheet];
    this.title = plot.kind === "waterfall" ? `${plot.title} over time`.trim() : plot.title;
    write(this.#heading, this.title);
    this.#drawer.update(plot, sheet);
  }

  end() {
    this.#drawer.chart?.end();
    this.box.remove();
  }

  // Adds a switch, and returns a function that reads it. A viewer's choice outlasts new data and a reload.
  addSwitch(label, hint, atFirst, parent = this.#tools) {
    const key = JSON.stringify([this.#figure.name, this.form, label]);
    // Until the viewer has chosen, it follows what suits the latest plot, if the drawer says what that is.
    const isOn = (suits) => {
      if (suits !== undefined) control.ariaPressed = localStorage.getItem(key) ?? suits;
      return control.ariaPressed === "true";
    };
    const control = button(label, hint, () => {
      control.ariaPressed = !isOn();
      localStorage.setItem(key, isOn());
      this.show(...this.#shown);
    });
    control.ariaPressed = localStorage.getItem(key) ?? atFirst;
    parent.append(control);
    return isOn;
  }

  addLegend(name, colour, atFirst) {
    const isOn = this.addSwitch(name, "Show or hide this line", atFirst, this.#legend);
    this.#legend.lastChild.style.color = colour;
    this.#lines.push({ name, colour, isOn });
    return isOn;
  }

  zoomTo(ranges) {
    this.zoomed = ranges;
    this.#unzoom.hidden = !ranges;
    this.show(...this.#shown);
  }

  remark(text) {
    write(this.#remark, text);
  }

  footnote(text) {
    write(this.#footnote, text);
  }

  get #isOverTime() {
    return Boolean(this.#shown[0].x?.times);
  }

  get #fileName() {
    const span = view.first === null ? "" : `steps ${view.first} to ${view.last ?? "last"}`;
    const step = this.#isOverTime ? span : `step ${this.#shown[1].step}`;
    return [this.#figure.name, this.title, step].filter(Boolean).join(" ");
  }

  #savePng() {
    const { step, time } = this.#shown[1];
    const remarks = [this.#remark, this.#footnote].map((each) => each.textContent);
    const caption = [this.title, !this.#isOverTime && moment(step, time), ...remarks];
    const legend = this.#lines.filter((line) => line.isOn()).map((line) => [line.name, line.colour]);
    const canvas = this.#drawer.chart.copyAt(SAVED_SIZE);
    savePng(this.#fileName, canvas, this.#figure.name, caption.filter(Boolean).join(" · "), legend);
  }

  // A plot over time may be thinned for the screen, so its file has every step that the server holds.
  // Without a server the file has what is on the screen, and its name says so.
  async #saveCsv() {
    const [shown] = this.#shown;
    const sheet = this.#isOverTime && (await this.#figure.ask({ whole: true }).catch(() => null));
    const whole = sheet && sheet.plots.find((each) => formOf(each) === this.form);
    const name = this.#isOverTime && !whole ? `${this.#fileName} as shown` : this.#fileName;
    saveCsv(name, this.#drawer.table(whole || shown));
  }
}

export class Figure {
  // The last plots of a run are fetched even out of sight, since the server may stop soon after.
  isFinal = false;
  #tiles = [];
  #version = null;
  #shown = null;
  #isAsking = false;
  #isInSight = true;
  #observer = new IntersectionObserver((entries) => (this.#isInSight = entries.at(-1).isIntersecting), {
    rootMargin: "300px",
  });
  #onViewChange = () => this.#version !== null && this.refresh(this.#version);

  // `key` names the panel to the server, and `name` to people. `onSheet` gets each answer that is drawn.
  constructor(box, key, name, onSheet = () => {}) {
    Object.assign(this, { box, key, name, onSheet });
    this.#observer.observe(box);
    addEventListener("viewchange", this.#onViewChange);
  }

  ask(extra = {}) {
    return ask("sheet", { panel: this.key, ...viewQuery(), ...extra });
  }

  // Asks one question at a time, and only for what is in sight, so that a slow link delays nothing else.
  async refresh(version) {
    this.#version = version;
    const wanted = JSON.stringify([view, version]);
    const canWait = this.#shown && !this.#isInSight && !(this.isFinal && view.step === null);
    if (this.#isAsking || wanted === this.#shown || canWait) return;
    this.#isAsking = true;
    const sheet = await this.ask().catch(() => null); // The page's own polling reports a silent server.
    this.#isAsking = false;
    if (!sheet || !this.box.isConnected) return;
    this.#shown = wanted;
    this.#draw(sheet);
    if (view.step !== null) this.refresh(this.#version); // The slider may have moved on meanwhile.
  }

  end() {
    removeEventListener("viewchange", this.#onViewChange);
    this.#observer.disconnect();
    for (const tile of this.#tiles) tile.end();
  }

  #draw(sheet) {
    const unused = [...this.#tiles];
    const reuse = (plot) => {
      const place = unused.findIndex((tile) => tile.form === formOf(plot));
      return place < 0 ? null : unused.splice(place, 1)[0];
    };
    this.#tiles = sheet.plots.map((plot) => reuse(plot) ?? new Tile(this, plot));
    for (const tile of unused) tile.end();
    this.#tiles.forEach((tile, place) => {
      if (this.box.children[place] !== tile.box)
        this.box.insertBefore(tile.box, this.box.children[place] ?? null);
    });
    this.onSheet(sheet);
    this.#tiles.forEach((tile, place) => tile.show(sheet.plots[place], sheet));
  }
}
