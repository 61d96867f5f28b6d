// Draws timeline.json once a second. Text from the client only ever becomes
// text nodes, never markup.

import { showControls } from "./controls.js";
import { request } from "./request.js";
import { byId, language, number, text } from "./words.js";

const LANE = 24; // the height of one carrier
const SPAN_MS = { least: 60e3, most: 300e3 };

const percent = (share) => text("percent", number(Math.round(100 * share)));
const millis = (ns) => text("milliseconds", number(Math.round(ns / 1e6)));
const minutes = (ms) => number(`${Math.floor(Math.round(ms / 1e3) / 60)}:${String(Math.round(ms / 1e3) % 60).padStart(2, "0")}`);
// isolate gives words their own direction, whatever surrounds them. In every language, the charts' time runs to the right.
const isolate = (words) => `\u2068${words}\u2069`;

// scaled writes an amount whose unit is "bytes" or "rate".
function scaled(value, unit) {
  const step = value >= 1e9 ? 3 : value >= 1e6 ? 2 : 1;
  return text(`${unit}_${step}`, number(Number((value / 1000 ** step).toPrecision(3))));
}

function draw(parent, tag, attributes, words = "") {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.textContent = words && isolate(words);
  return parent.appendChild(node);
}

// rates turns a growing count of bytes into [time, bits a second] points.
function rates(samples, count) {
  return samples.slice(1).flatMap((s, i) => {
    const rate = (8e3 * (count(s) - count(samples[i]))) / (s.time - samples[i].time);
    return Number.isFinite(rate) ? [[s.time, Math.max(0, rate)]] : [];
  });
}

// frame clears a chart, rules it in time, and returns how to place things on it.
function frame(id, height, { from, to }, labelled) {
  const svg = byId(id);
  svg.replaceChildren();
  svg.setAttribute("height", height + (labelled ? 20 : 0));
  const wide = svg.clientWidth > 700;
  const left = wide ? 190 : 92;
  const right = svg.clientWidth - (wide ? 250 : 24);
  const x = (time) => left + ((right - left) * (Math.max(time, from) - from)) / (to - from);
  const step = wide && to - from <= 180e3 ? 30e3 : 60e3;
  for (let time = to; time >= from; time -= step) {
    draw(svg, "line", { x1: x(time), x2: x(time), y1: 0, y2: height });
    if (labelled) draw(svg, "text", { x: x(time), y: height + 11, "text-anchor": "middle" }, time === to ? text("page_now") : `−${minutes(to - time)}`);
  }
  return { svg, x, left, right, wide };
}

function area({ svg, x }, points, y, kind) {
  if (points.length === 0) return "";
  const line = points.map(([time, value]) => `${x(time)},${y(value)}`).join(" ");
  draw(svg, "polygon", { class: kind, points: `${x(points[0][0])},${y(0)} ${line} ${x(points.at(-1)[0])},${y(0)}` });
  return line;
}

function drawSeries(id, height, span, top, format, series) {
  const f = frame(id, height, span, id === "dials");
  const y = (value) => height - 6 - ((height - 14) * value) / top;
  for (const value of [0, top]) {
    draw(f.svg, "line", { x1: f.left, x2: f.right, y1: y(value), y2: y(value) });
    draw(f.svg, "text", { x: f.left - 8, y: y(value), "text-anchor": "end" }, value ? format(value) : number(0));
  }
  for (const [kind, points] of Object.entries(series)) draw(f.svg, "polyline", { class: kind, points: area(f, points, y, kind) });
}

function drawCarriers(status, samples, span) {
  const carriers = (status.carriers ?? [])
    .filter((c) => c.history?.length && (c.state !== "closed" || Date.parse(c.history.at(-1).time) > span.from))
    .sort((a, b) => a.id - b.id);
  const f = frame("carriers", LANE * Math.max(carriers.length, 1), span, true);
  const carried = carriers.map((c) => rates(samples, (s) => s.carried[c.id]));
  const top = Math.max(1e5, ...carried.flat().map(([, rate]) => rate));

  carriers.forEach((c, row) => {
    const y = row * LANE + 2, height = LANE - 4, middle = y + height / 2;
    draw(f.svg, "text", { class: "name", x: f.left - 8, y: middle, "text-anchor": "end" }, `${(f.wide && byId("reveal").checked && c.relay) || c.id} ${c.kind}`);
    c.history.forEach((change, i) => {
      const start = Date.parse(change.time), end = i + 1 < c.history.length ? Date.parse(c.history[i + 1].time) : span.to;
      if (change.state === "closed" || end < span.from) return;
      const bar = draw(f.svg, "rect", { class: change.state, x: f.x(start), y, width: Math.max(1, f.x(end) - f.x(start)), height });
      draw(bar, "title", {}, text("pair", text(`page_${change.state}`), new Date(start).toLocaleTimeString(language.tag)));
    });
    area(f, carried[row], (rate) => y + height * (1 - rate / top), "carried");
    if (f.wide) draw(f.svg, "text", { x: f.right + 10, y: middle }, carrierNote(c, carried[row].at(-1)?.[1] ?? 0));
  });
}

function carrierNote(c, rate) {
  if (c.state === "trial" || c.state === "proven") {
    return text("page_carrier_note", c.throttled ? text("page_throttled") : scaled(rate, "rate"), percent(c.loss), millis(c.rtt_ns));
  }
  return text("pair", (language.tag === "en" && c.reason) || text(`page_${c.state}`), scaled(c.bytes_sent + c.bytes_received, "bytes"));
}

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

function deadlines(status, now) {
  const resume = Date.parse(status.resume_by) - now, dial = Date.parse(status.gate.next) - now;
  return [
    resume > 0 && text("page_resume", minutes(resume)),
    dial > 0 && status.state !== "connected" && text("page_next_try", minutes(dial)),
  ].filter(Boolean).join(" ");
}

function showFigures(figures) {
  byId("figures").replaceChildren(...Object.entries(figures).map(([key, value]) => {
    const [box, term, figure] = ["div", "dt", "dd"].map((tag) => document.createElement(tag));
    term.textContent = text(key);
    figure.textContent = value;
    box.append(term, figure);
    return box;
  }));
}

function showWarning(status) {
  byId("warning").hidden = !byId("reveal").checked;
  byId("warning").textContent = (status.carriers ?? []).some((c) => !c.relay)
    ? text("page_reveal_how", isolate("larchway status --relays"))
    : text("page_reveal_warning");
}

// The line is empty while the list of domestic sites is off, and missing for a client that keeps none.
function showDomestic(line) {
  byId("domestic-list").hidden = line === undefined;
  byId("domestic-line").textContent = line ?? "";
  byId("domestic-link").href = `domestic.txt?lang=${language.tag}`;
}

function render({ status, summary, used, app, domestic }, samples) {
  const now = Date.parse(status.time);
  const first = Math.min(now - SPAN_MS.least, (samples[0]?.time ?? now) - 1e3);
  const span = { from: Math.max(first, now - SPAN_MS.most), to: now };
  const down = rates(samples, (s) => s.received), up = rates(samples, (s) => s.sent);
  const loss = samples.map((s) => [s.time, s.loss]);
  const dials = samples.flatMap((s, i) => [[s.time, samples[i - 1]?.dials ?? 0], [s.time, s.dials]]);
  const highest = (least, points) => Math.max(least, ...points.map(([, value]) => value));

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

async function refresh() {
  const asked = performance.now(), tag = language.tag;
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
