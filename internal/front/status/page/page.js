// Draws timeline.json once a second. Text from the client only ever becomes
// text nodes, never markup.

import { showControls } from "./controls.js";
import { request } from "./request.js";
import { byId, language, number, one, text } from "./words.js";

const LANE = 24; // the height of one carrier
const SPAN_MS = { least: 60e3, most: 300e3 };

const reveal = one("reveal", HTMLInputElement);

/** @typedef {[time: number, value: number]} Point */
/** @typedef {{ from: number, to: number }} Span */

/** @param {number} share */
const percent = (share) => text("percent", number(Math.round(100 * share)));
/** @param {number} ns */
const millis = (ns) => text("milliseconds", number(Math.round(ns / 1e6)));
/** @param {number} ms */
const minutes = (ms) => number(`${Math.floor(Math.round(ms / 1e3) / 60)}:${String(Math.round(ms / 1e3) % 60).padStart(2, "0")}`);
// isolate gives words their own direction, whatever surrounds them. In every language, the charts' time runs to the right.
/** @param {string} words */
const isolate = (words) => `\u2068${words}\u2069`;

// scaled writes an amount whose unit is "bytes" or "rate".
/**
 * @param {number} value
 * @param {"bytes" | "rate"} unit
 */
function scaled(value, unit) {
  const step = value >= 1e9 ? 3 : value >= 1e6 ? 2 : 1;
  return text(`${unit}_${step}`, number(Number((value / 1000 ** step).toPrecision(3))));
}

/**
 * @param {Element} parent
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 */
function draw(parent, tag, attributes, words = "") {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, String(value));
  node.textContent = words && isolate(words);
  return parent.appendChild(node);
}

// rates turns a growing count of bytes into [time, bits a second] points.
/**
 * @param {Sample[]} samples
 * @param {(s: Sample) => number} count
 * @returns {Point[]}
 */
function rates(samples, count) {
  return samples.flatMap((s, i) => {
    const before = samples[i - 1];
    const rate = before ? (8e3 * (count(s) - count(before))) / (s.time - before.time) : NaN;
    return Number.isFinite(rate) ? [[s.time, Math.max(0, rate)]] : [];
  });
}

// frame clears a chart, rules it in time, and returns how to place things on it.
/**
 * @param {string} id
 * @param {number} height
 * @param {Span} span
 * @param {boolean} labelled
 */
function frame(id, height, { from, to }, labelled) {
  const svg = one(id, SVGSVGElement);
  svg.replaceChildren();
  svg.setAttribute("height", String(height + (labelled ? 20 : 0)));
  const wide = svg.clientWidth > 700;
  const left = wide ? 190 : 92;
  const right = svg.clientWidth - (wide ? 250 : 24);
  /** @param {number} time */
  const x = (time) => left + ((right - left) * (Math.max(time, from) - from)) / (to - from);
  const step = wide && to - from <= 180e3 ? 30e3 : 60e3;
  for (let time = to; time >= from; time -= step) {
    draw(svg, "line", { x1: x(time), x2: x(time), y1: 0, y2: height });
    if (labelled) draw(svg, "text", { x: x(time), y: height + 11, "text-anchor": "middle" }, time === to ? text("page_now") : `−${minutes(to - time)}`);
  }
  return { svg, x, left, right, wide };
}

/**
 * @param {ReturnType<typeof frame>} chart
 * @param {Point[]} points
 * @param {(value: number) => number} y
 * @param {string} kind
 */
function area({ svg, x }, points, y, kind) {
  const first = points[0], last = points.at(-1);
  if (!first || !last) return "";
  const line = points.map(([time, value]) => `${x(time)},${y(value)}`).join(" ");
  draw(svg, "polygon", { class: kind, points: `${x(first[0])},${y(0)} ${line} ${x(last[0])},${y(0)}` });
  return line;
}

/**
 * @param {string} id
 * @param {number} height
 * @param {Span} span
 * @param {number} top
 * @param {(value: number) => string} format
 * @param {Record<string, Point[]>} series
 */
function drawSeries(id, height, span, top, format, series) {
  const f = frame(id, height, span, id === "dials");
  /** @param {number} value */
  const y = (value) => height - 6 - ((height - 14) * value) / top;
  for (const value of [0, top]) {
    draw(f.svg, "line", { x1: f.left, x2: f.right, y1: y(value), y2: y(value) });
    draw(f.svg, "text", { x: f.left - 8, y: y(value), "text-anchor": "end" }, value ? format(value) : number(0));
  }
  for (const [kind, points] of Object.entries(series)) draw(f.svg, "polyline", { class: kind, points: area(f, points, y, kind) });
}

/**
 * @param {Carrier} c
 * @param {Span} span
 */
function shows(c, span) {
  const last = c.history?.at(-1);
  return last && (c.state !== "closed" || Date.parse(last.time) > span.from);
}

/**
 * @param {Status} status
 * @param {Sample[]} samples
 * @param {Span} span
 */
function drawCarriers(status, samples, span) {
  const carriers = (status.carriers ?? []).filter((c) => shows(c, span));
  carriers.sort((a, b) => a.id - b.id);
  const f = frame("carriers", LANE * Math.max(carriers.length, 1), span, true);
  const carried = carriers.map((c) => rates(samples, (s) => s.carried[c.id] ?? NaN));
  const top = Math.max(1e5, ...carried.flat().map(([, rate]) => rate));

  carriers.forEach((c, row) => {
    const y = row * LANE + 2, height = LANE - 4, middle = y + height / 2;
    draw(f.svg, "text", { class: "name", x: f.left - 8, y: middle, "text-anchor": "end" }, `${(f.wide && reveal.checked && c.relay) || c.id} ${c.kind}`);
    c.history?.forEach((change, i, history) => {
      const next = history[i + 1];
      const start = Date.parse(change.time), end = next ? Date.parse(next.time) : span.to;
      if (change.state === "closed" || end < span.from) return;
      const bar = draw(f.svg, "rect", { class: change.state, x: f.x(start), y, width: Math.max(1, f.x(end) - f.x(start)), height });
      draw(bar, "title", {}, text("pair", text(`page_${change.state}`), new Date(start).toLocaleTimeString(language.tag)));
    });
    const points = carried[row] ?? [];
    area(f, points, (rate) => y + height * (1 - rate / top), "carried");
    if (f.wide) draw(f.svg, "text", { x: f.right + 10, y: middle }, carrierNote(c, points.at(-1)?.[1] ?? 0));
  });
}

/**
 * @param {Carrier} c
 * @param {number} rate
 */
function carrierNote(c, rate) {
  if (c.state === "trial" || c.state === "proven") {
    return text("page_carrier_note", c.throttled ? text("page_throttled") : scaled(rate, "rate"), percent(c.loss), millis(c.rtt_ns));
  }
  return text("pair", (language.tag === "en" && c.reason) || text(`page_${c.state}`), scaled(c.bytes_sent + c.bytes_received, "bytes"));
}

/**
 * @param {string} state
 * @param {Summary} summary
 * @param {string} deadline
 */
function showHeader(state, summary, deadline) {
  byId("state").dataset.state = state;
  const lines = {
    "state": summary.headline, "detail": summary.detail, "notice": summary.warning, deadline,
    "data-left": summary.data_left, "days-left": summary.days_left,
  };
  for (const [id, line = ""] of Object.entries(lines)) {
    if (byId(id).textContent !== line) byId(id).textContent = line; // so it is announced once
  }
  document.title = `${summary.headline} · Larchway`;
}

/**
 * @param {Status} status
 * @param {number} now
 */
function deadlines(status, now) {
  const resume = Date.parse(status.resume_by ?? "") - now, dial = Date.parse(status.gate.next ?? "") - now;
  return [
    resume > 0 && text("page_resume", minutes(resume)),
    dial > 0 && status.state !== "connected" && text("page_next_try", minutes(dial)),
  ].filter(Boolean).join(" ");
}

/** @param {Record<string, string>} figures */
function showFigures(figures) {
  byId("figures").replaceChildren(...Object.entries(figures).map(([key, value]) => {
    const box = document.createElement("div"), term = document.createElement("dt"), figure = document.createElement("dd");
    term.textContent = text(key);
    figure.textContent = value;
    box.append(term, figure);
    return box;
  }));
}

/** @param {Status} status */
function showWarning(status) {
  byId("warning").hidden = !reveal.checked;
  byId("warning").textContent = (status.carriers ?? []).some((c) => !c.relay)
    ? text("page_reveal_how", isolate("larchway status --relays"))
    : text("page_reveal_warning");
}

// The line is empty while the list of domestic sites is off, and missing for a client that keeps none.
/** @param {string | undefined} line */
function showDomestic(line) {
  byId("domestic-list").hidden = line === undefined;
  byId("domestic-line").textContent = line ?? "";
  one("domestic-link", HTMLAnchorElement).href = `domestic.txt?lang=${language.tag}`;
}

/**
 * @param {number} least
 * @param {Point[]} points
 */
const highest = (least, points) => Math.max(least, ...points.map(([, value]) => value));

/**
 * @param {Timeline} timeline
 * @param {Sample[]} samples
 */
function render({ status, summary, used, app, domestic }, samples) {
  const now = Date.parse(status.time);
  const first = Math.min(now - SPAN_MS.least, (samples[0]?.time ?? now) - 1e3);
  const span = { from: Math.max(first, now - SPAN_MS.most), to: now };
  const down = rates(samples, (s) => s.received), up = rates(samples, (s) => s.sent);
  /** @type {Point[]} */
  const loss = samples.map((s) => [s.time, s.loss]);
  /** @type {Point[]} */
  const dials = samples.flatMap((s, i) => [[s.time, samples[i - 1]?.dials ?? 0], [s.time, s.dials]]);

  showHeader(app?.displaced ? "displaced" : status.state, summary, deadlines(status, now));
  showDomestic(domestic);
  showFigures({
    page_down: scaled(down.at(-1)?.[1] ?? 0, "rate"),
    page_up: scaled(up.at(-1)?.[1] ?? 0, "rate"),
    page_path: text("pair", millis(status.rtt_ns), percent(status.loss)),
    page_yours: scaled(status.bytes_sent + status.bytes_received, "bytes"),
    page_used: scaled(used, "bytes"),
    page_streams: number(status.streams),
    page_tries: text("page_tries_used", number(status.gate.recent?.length ?? 0), number(status.gate.limit)),
  });
  byId("technical").textContent = status.detail;
  if (byId("charts").hidden) return;
  showWarning(status);
  drawCarriers(status, samples, span);
  drawSeries("rate", 90, span, highest(1e4, [...down, ...up]), (v) => scaled(v, "rate"), { down, up });
  drawSeries("loss", 56, span, highest(0.5, loss), percent, { loss });
  drawSeries("dials", 56, span, status.gate.limit, (v) => text("page_limit", number(v)), { dials });
}

/** @returns {Promise<void>} */
async function refresh() {
  const asked = performance.now(), tag = language.tag;
  /** @type {Timeline} */
  let timeline;
  try {
    timeline = await (await request(`/timeline.json?lang=${tag}`, { signal: AbortSignal.timeout(3000) })).json();
  } catch {
    showHeader("gone", { headline: text("state_gone"), detail: text("state_gone_detail") }, "");
    return;
  }
  showControls(timeline.app, asked);
  if (language.tag !== tag) return refresh();
  render(timeline, (timeline.samples ?? []).map((s) => ({ ...s, time: Date.parse(s.time) })));
}

byId("language").addEventListener("change", refresh);
addEventListener("stale", refresh);
setInterval(refresh, 1000);
refresh();
