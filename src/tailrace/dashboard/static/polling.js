// Asks the server again and again, and asks the viewer for the token when there is none.

import { ask, hasToken, rememberToken, TokenRefused } from "./api.js";
import { byId, write } from "./dom.js";

function askForToken(refusal) {
  sessionStorage.removeItem("token");
  byId("room").hidden = true;
  byId("login").hidden = false;
  write(byId("refusal"), refusal);
  byId("token").focus();
}

// `show` gets each answer. `showSilence` is called when none comes.
export function keepAsking({ path, query = () => ({}), pauseMs, show, showSilence }) {
  async function poll() {
    if (!hasToken()) return askForToken("");
    const answer = await ask(path, query()).catch((error) => error);
    if (answer instanceof TokenRefused) return askForToken("That is not this dashboard's token.");
    setTimeout(poll, pauseMs);
    if (answer instanceof Error) showSilence();
    else show(answer);
  }

  byId("login").addEventListener("submit", (event) => {
    event.preventDefault();
    rememberToken(byId("token").value);
    byId("token").value = "";
    byId("login").hidden = true;
    poll();
  });

  // A link carries the token after its #, which a browser sends to no server.
  if (location.hash.startsWith("#token=")) {
    rememberToken(location.hash);
    history.replaceState(null, "", location.pathname);
  }
  addEventListener("hashchange", () => location.reload());
  poll();
}
