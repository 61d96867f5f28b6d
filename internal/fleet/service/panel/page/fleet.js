import { get } from "./api.js";
import { badge, element, isolated, one, say, show } from "./dom.js";
import { line, plot } from "./plot.js";
import { counted, percent, scaled } from "./units.js";

/** @typedef {{sessions: number, carriers: number, bits_per_second: number, fullness: number, release?: string}} Load */
/** @typedef {{id: number, name: string, addr: string, health: string, load: Load}} FleetNode */
/** @typedef {{network: string, quic: string, tls: string}} Trouble */
/** @typedef {FleetNode & {looks: string, works_on: number, freezes_on: number, blocked_on: number, troubles?: Trouble[]}} Relay */
/**
 * @typedef {object} Survey
 * @property {string} time
 * @property {number} exits_answering
 * @property {FleetNode[]} exits
 * @property {Relay[]} relays
 * @property {string[]} notes
 * @property {(Load & {time: number})[]} load
 * @property {Load | null} present
 * @property {Record<number, number[]>} recent
 */

const refreshEvery = 5000;

export function showFleet() {
  const view = show("fleet");
  const span = one(view, "select", HTMLSelectElement);
  let timer = 0;

  async function refresh() {
    if (!view.isConnected) return;
    const survey = one(view, "#survey", HTMLElement);
    try {
      showSurvey(view, /** @type {Survey} */ (await get(`fleet?span=${span.value}`)));
      survey.hidden = false;
    } catch (error) {
      survey.hidden = true; // an old survey would pass for the present one
      say(view, error);
    }
    clearTimeout(timer);
    timer = setTimeout(refresh, refreshEvery);
  }

  span.addEventListener("change", refresh);
  void refresh();
}

/**
 * @param {HTMLElement} view
 * @param {Survey} survey
 */
function showSurvey(view, survey) {
  const { exits, relays, load, recent } = survey;
  const sick = [...exits, ...relays].filter((node) => node.health !== "ok").map((node) => `${node.name} (${node.health})`);
  const notes = sick.length > 0 ? [`Not ok: ${sick.join(", ")}`, ...survey.notes] : survey.notes;
  /** @type {(selector: string, children: Element[]) => void} */
  const fill = (selector, children) => one(view, selector, HTMLElement).replaceChildren(...children);
  /** @type {(title: string, field: "sessions" | "bits_per_second" | "fullness", format: (value: number) => string, top?: number) => Element} */
  const plotOf = (title, field, format, top) => {
    const samples = load.map((point) => ({ time: point.time, value: Number(point[field].toFixed(2)) }));
    const bound = survey.exits_answering < exits.length ? "at least " : "";
    return plot(title, samples, format, survey.present ? bound + format(survey.present[field]) : "unknown", top);
  };

  const time = new Date(survey.time).toLocaleTimeString("en-GB");
  say(view, `At ${time}, ${survey.exits_answering} of ${counted(exits.length, "exit")} answered, and ${relays.filter(runs).length} of ${counted(relays.length, "relay")} had been heard.`);
  one(view, "#attention", HTMLElement).hidden = notes.length === 0;
  fill("#attention ul", notes.map((note) => element("li", "", note)));
  fill(".plots", [
    plotOf("Sessions", "sessions", (count) => count.toLocaleString("en")),
    plotOf("Traffic", "bits_per_second", rate),
    plotOf("Fullest exit", "fullness", percent, 1),
  ]);
  const blocked = relays.filter(isTroubled).map(blockRow);
  fill("#blocks", blocked.length > 0 ? blocked : [element("li", "faint", "None is known to be.")]);
  fill("#exits", sickFirst(exits).map((exit) => nodeRow(exit, counted(exit.load.sessions, "session"), recent)));
  fill("#relays", sickFirst(relays).map((relay) => nodeRow(relay, counted(relay.load.carriers, "carrier"), recent)));
}

/** @param {number} bits */
function rate(bits) {
  return scaled(bits, "bit/s");
}

/** @param {FleetNode} node */
function runs(node) {
  return node.health !== "down" && node.health !== "unknown";
}

/**
 * @template {FleetNode} T
 * @param {T[]} nodes
 */
function sickFirst(nodes) {
  return nodes.toSorted((a, b) => Number(a.health === "ok") - Number(b.health === "ok") || a.name.localeCompare(b.name, "en", { numeric: true }));
}

/**
 * @param {FleetNode} node
 * @param {string} served
 * @param {Survey["recent"]} recent
 */
function nodeRow(node, served, recent) {
  const tone = node.health === "ok" ? "good" : "warn";
  const row = element("li", "",
    element("div", "title", isolated(node.name), badge(node.health, runs(node) ? tone : "bad")),
    element("div", "faint clipped", `${node.addr} ${node.load.release ?? ""}`));
  if (!runs(node)) return row;
  const rates = recent[node.id] ?? [];
  const peak = Math.max(...rates, 1);
  row.append(
    element("div", "", `${served}, ${rate(node.load.bits_per_second)}, ${percent(node.load.fullness)} full`),
    line(rates.map((bits, i) => ({ x: i / Math.max(rates.length - 1, 1), y: bits / peak })), 1));
  return row;
}

/** @param {Relay} relay */
function isTroubled(relay) {
  const failsClients = !["ok", "unreported", "full"].includes(relay.looks);
  return failsClients || relay.troubles !== undefined || relay.blocked_on + relay.freezes_on > 0;
}

/** @param {Relay} relay */
function blockRow(relay) {
  const troubles = relay.troubles ?? [];
  const unnamed = relay.blocked_on + relay.freezes_on - troubles.length;
  const isLost = relay.looks === "burned" || relay.looks === "frozen";
  return element("li", "",
    element("div", "title", isolated(relay.name), badge(relay.looks, isLost ? "bad" : "warn")),
    element("div", "faint", `Works on ${counted(relay.works_on, "network")}, freezes on ${relay.freezes_on}, blocked on ${relay.blocked_on}`),
    ...troubles.map((t) => element("div", "", `${t.network}: quic ${t.quic}, tls ${t.tls}`)),
    element("div", "faint", unnamed > 0 ? `and at least ${unnamed} more` : ""));
}
