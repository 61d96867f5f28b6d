// The desktop app's controls. The command-line client's page has none.

import { showProxy } from "./advice.js";
import { request } from "./request.js";
import { byId, language, one, speak, text } from "./words.js";

const SWITCHES = /** @type {const} */ (["system_proxy", "at_login", "plain_tcp", "no_dns_advice", "domestic"]);

const controls = one("controls", HTMLFieldSetElement);
const relink = one("relink", HTMLDetailsElement);
const link = one("link", HTMLTextAreaElement);

/** @type {App | undefined} */
let app; // as last reported
let busy = false;
let changed = 0; // when the last change ended; a report that was asked for earlier is stale

function showOutcome(said = "", cause = "") {
  byId("outcome").textContent = said;
  byId("cause").textContent = cause;
}

/** @param {Partial<App> & { link?: string }} what */
async function change(what) {
  busy = controls.disabled = true;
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
    busy = controls.disabled = false;
    changed = performance.now();
    dispatchEvent(new Event("stale"));
  }
}

/**
 * @param {App | undefined} reported
 * @param {number} asked
 */
export function showControls(reported, asked) {
  if (!reported || busy || asked < changed) return;
  if (reported.has_link !== app?.has_link) relink.open = !reported.has_link;
  if (reported.error !== app?.error) showOutcome(reported.error && text("failed"), reported.error);
  if (reported.link_refused && !app?.link_refused) showOutcome(text("link_refused"));
  if (reported.proxy !== app?.proxy) showProxy(reported.proxy);
  if (reported.language !== app?.language) speak(reported.language);
  app = reported;
  for (const node of document.querySelectorAll(".app")) node.removeAttribute("hidden");
  controls.disabled = app.locked;
  byId("locked").hidden = !app.locked;
  byId("switch").hidden = !app.has_link;
  relink.firstElementChild?.toggleAttribute("hidden", !app.has_link);
  byId("switch").textContent = text(app.on ? "disconnect" : "connect");
  for (const id of SWITCHES) one(id, HTMLInputElement).checked = app[id];
  byId("figures").hidden = byId("charts").hidden = !app.on;
}

byId("switch").addEventListener("click", () => change({ on: !app?.on }));
for (const id of SWITCHES) byId(id).addEventListener("change", () => change({ [id]: one(id, HTMLInputElement).checked }));
byId("language").addEventListener("change", () => app && !app.locked && change({ language: language.tag }));
byId("link-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  if (!(await change({ link: link.value }))) return;
  link.value = "";
  relink.open = false;
  if (app) app.link_refused = false; // so that a refusal of this one is news
  showOutcome(text("link_taken"));
});
