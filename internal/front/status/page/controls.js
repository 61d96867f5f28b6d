// The desktop app's controls. The command-line client's page has none.

import { showProxy } from "./advice.js";
import { request } from "./request.js";
import { byId, language, speak, text } from "./words.js";

const SWITCHES = ["system_proxy", "at_login", "plain_tcp", "domestic"];

let app; // as last reported
let busy = false;
let changed = 0; // when the last change ended; a report that was asked for earlier is stale

function showOutcome(said, cause = "") {
  byId("outcome").textContent = said;
  byId("cause").textContent = cause;
}

async function change(what) {
  busy = byId("controls").disabled = true;
  showOutcome("");
  try {
    const reply = await request(`/app?lang=${language.tag}`, { method: "PATCH", body: JSON.stringify(what) });
    if (reply.status === 422) showOutcome(...(await reply.text()).split(/\n(.*)/s)); // plain words, then any cause
    else if (!reply.ok) showOutcome(text("failed"), await reply.text());
    return reply.ok;
  } catch {
    showOutcome(text("state_gone"));
    return false;
  } finally {
    busy = byId("controls").disabled = false;
    changed = performance.now();
    dispatchEvent(new Event("stale"));
  }
}

export function showControls(reported, asked) {
  if (!reported || busy || asked < changed) return;
  if (reported.has_link !== app?.has_link) byId("relink").open = !reported.has_link;
  if (reported.error !== app?.error) showOutcome(reported.error && text("failed"), reported.error);
  if (reported.link_refused && !app?.link_refused) showOutcome(text("link_refused"));
  if (reported.proxy !== app?.proxy) showProxy(reported.proxy);
  if (reported.language !== app?.language) speak(reported.language);
  app = reported;
  for (const node of document.querySelectorAll(".app")) node.hidden = false;
  byId("controls").disabled = app.locked;
  byId("locked").hidden = !app.locked;
  byId("switch").hidden = byId("relink").firstElementChild.hidden = !app.has_link;
  byId("switch").textContent = text(app.on ? "disconnect" : "connect");
  for (const id of SWITCHES) byId(id).checked = app[id];
  byId("figures").hidden = byId("charts").hidden = !app.on;
}

byId("switch").addEventListener("click", () => change({ on: !app.on }));
for (const id of SWITCHES) byId(id).addEventListener("change", () => change({ [id]: byId(id).checked }));
byId("language").addEventListener("change", () => app && !app.locked && change({ language: language.tag }));
byId("link-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  if (!(await change({ link: byId("link").value }))) return;
  byId("link").value = "";
  byId("relink").open = false;
  app.link_refused = false; // so that a refusal of this one is news
  showOutcome(text("link_taken"));
});
