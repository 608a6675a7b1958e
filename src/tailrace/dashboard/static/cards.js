// A card for each analysis.

import { button, byId, element, showCondition, write } from "./dom.js";
import { moment, named } from "./format.js";
import { Figure } from "./plots.js";
import { resetView, view } from "./view.js";

const MOST_TILES_ABREAST = 4;

const cards = new Map();

class Card {
  #state = element("span", "state");
  #when = element("span", "when");
  #summary = element("span", "summary");
  #detail = element("span", "detail");
  #leftOut = element("p", "left-out");
  #note = element("p", "reason");
  #problem = element("p", "problem");
  #sheet = null;

  constructor(panel) {
    const job = [element("small", "job", panel.job), element("small", "", " / ")];
    const name = element("span", "name", ...job, element("span", "analysis", panel.analysis));
    name.title = named(panel);
    const enlarge = button("⤢", "Enlarge", () => {
      enlarge.ariaPressed = this.box.classList.toggle("large");
      this.box.scrollIntoView({ block: "nearest" });
    });
    const tiles = element("div", "tiles");
    this.box = element(
      "section",
      "card",
      element("h2", "", name, this.#state, enlarge),
      element("p", "line", this.#summary),
      tiles,
      element("p", "line", this.#detail, this.#when),
      this.#leftOut,
      this.#note,
      this.#problem,
    );
    byId("panels").append(this.box);
    this.figure = new Figure(tiles, panel.key, named(panel), (sheet) => {
      this.#sheet = sheet;
      this.box.style.setProperty("--tiles", Math.min(MOST_TILES_ABREAST, sheet.plots.length || 1));
      this.box.classList.toggle("many", sheet.plots.length > MOST_TILES_ABREAST);
      this.#describeSheet();
    });
  }

  show(panel, version) {
    showCondition(this.#state, this.#detail, panel.condition);
    this.box.dataset.state = panel.condition.state;
    this.box.dataset.tone = panel.condition.tone;
    write(this.#problem, panel.problem);
    this.#describeSheet();
    this.figure.isFinal = panel.condition.state === "ended";
    this.figure.refresh(version);
  }

  // The step and the summary are those of the value that is drawn, whatever has happened since.
  #describeSheet() {
    if (!this.#sheet) return;
    const { step, time, since, note, summary, left_out } = this.#sheet;
    const covered = since === null ? "" : `since step ${since} · `;
    write(this.#when, step === null ? "no value" : covered + moment(step, time));
    write(this.#note, note);
    write(this.#summary, summary);
    this.#summary.title = summary;
    write(this.#leftOut, left_out);
  }
}

export function showPanels(panels) {
  // The steps that the viewer chose mean nothing to the jobs of another run.
  if (cards.size && !panels.some((panel) => cards.has(panel.key))) resetView();
  for (const [key, card] of cards) {
    if (panels.some((panel) => panel.key === key)) continue;
    card.figure.end();
    card.box.remove();
    cards.delete(key);
  }
  // Later results do not change a paused page. Results up to its step do, as they come after a restart.
  const progress = panels.map(({ run, step }) => [run, Math.min(step ?? -1, view.pausedAt)]).join();
  for (const [place, panel] of panels.entries()) {
    if (!cards.has(panel.key)) cards.set(panel.key, new Card(panel));
    cards.get(panel.key).box.style.order = place;
    cards.get(panel.key).show(panel, view.step === null ? panel.version : progress);
  }
}
