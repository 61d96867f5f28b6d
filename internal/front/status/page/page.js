// Draws timeline.json once a second. Text from the client only ever becomes
// text nodes, never markup.

const HEADLINES = {
  connecting: "Connecting",
  connected: "Connected",
  limited: "Very slow: the network cuts every connection",
  waiting_to_dial: "Waiting to reconnect",
  no_network: "No network",
  no_exit: "The service does not answer",
  no_standby: "Connected; large uploads must wait",
  expired: "Starting again after a long outage",
  revoked: "This invite no longer works",
  closed: "Closed",
};
const LANE = 24; // the height of one carrier
const SPAN_MS = { least: 60e3, most: 300e3 };

const byId = (id) => document.getElementById(id);
const percent = (share) => `${Math.round(100 * share)}%`;
const millis = (ns) => `${Math.round(ns / 1e6)} ms`;
const minutes = (ms) => `${Math.floor(Math.round(ms / 1e3) / 60)}:${String(Math.round(ms / 1e3) % 60).padStart(2, "0")}`;

function scaled(value, unit) {
  const step = value >= 1e9 ? 3 : value >= 1e6 ? 2 : 1;
  return `${Number((value / 1000 ** step).toPrecision(3))} ${"kMG"[step - 1]}${unit}`;
}

function draw(parent, tag, attributes, text = "") {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.textContent = text;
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
  const left = wide ? 190 : 80;
  const right = svg.clientWidth - (wide ? 225 : 10);
  const x = (time) => left + ((right - left) * (Math.max(time, from) - from)) / (to - from);
  const step = wide && to - from <= 180e3 ? 30e3 : 60e3;
  for (let time = to; time >= from; time -= step) {
    draw(svg, "line", { x1: x(time), x2: x(time), y1: 0, y2: height });
    if (labelled) draw(svg, "text", { x: x(time), y: height + 11, "text-anchor": "middle" }, time === to ? "now" : `−${minutes(to - time)}`);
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
    draw(f.svg, "text", { x: f.left - 8, y: y(value), "text-anchor": "end" }, value ? format(value) : "0");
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
      draw(bar, "title", {}, `${change.state} at ${new Date(start).toLocaleTimeString()}`);
    });
    area(f, carried[row], (rate) => y + height * (1 - rate / top), "carried");
    if (f.wide) draw(f.svg, "text", { x: f.right + 10, y: middle }, carrierNote(c, carried[row].at(-1)?.[1] ?? 0));
  });
}

function carrierNote(c, rate) {
  if (c.state === "trial" || c.state === "proven") {
    return `${c.throttled ? "throttled" : scaled(rate, "bit/s")}, ${percent(c.loss)} lost, ${millis(c.rtt_ns)}`;
  }
  return `${c.reason || c.state}, ${scaled(c.bytes_sent + c.bytes_received, "B")}`;
}

function showHeader(state, headline, detail, deadline) {
  byId("state").dataset.state = state;
  if (byId("state").textContent !== headline) byId("state").textContent = headline; // so it is announced once
  byId("detail").textContent = detail === `${headline}.` ? "" : detail;
  byId("deadline").textContent = deadline;
  document.title = `${headline} · Larchway`;
}

function deadlines(status, now) {
  const resume = Date.parse(status.resume_by) - now, dial = Date.parse(status.gate.next) - now;
  return [
    status.warning,
    resume > 0 && `Open connections can resume for ${minutes(resume)} more.`,
    dial > 0 && status.state !== "connected" && `Next try in ${minutes(dial)}.`,
  ].filter(Boolean).join(" ");
}

function showFigures(figures) {
  byId("figures").replaceChildren(...Object.entries(figures).map(([name, value]) => {
    const [box, term, figure] = ["div", "dt", "dd"].map((tag) => document.createElement(tag));
    term.textContent = name;
    figure.textContent = value;
    box.append(term, figure);
    return box;
  }));
}

function showWarning(status) {
  byId("warning").hidden = !byId("reveal").checked;
  byId("warning").textContent = (status.carriers ?? []).some((c) => !c.relay)
    ? "To see addresses here, open the link that “larchway status --relays” prints."
    : "Do not share these addresses or a picture of them: a censor who sees them can block them.";
}

function render(status, samples, used) {
  const now = Date.parse(status.time);
  const first = Math.min(now - SPAN_MS.least, (samples[0]?.time ?? now) - 1e3);
  const span = { from: Math.max(first, now - SPAN_MS.most), to: now };
  const down = rates(samples, (s) => s.received), up = rates(samples, (s) => s.sent);
  const loss = samples.map((s) => [s.time, s.loss]);
  const dials = samples.flatMap((s, i) => [[s.time, samples[i - 1]?.dials ?? 0], [s.time, s.dials]]);
  const highest = (least, points) => Math.max(least, ...points.map(([, value]) => value));

  showHeader(status.state, HEADLINES[status.state] ?? status.state, status.detail, deadlines(status, now));
  showFigures({
    "Down": scaled(down.at(-1)?.[1] ?? 0, "bit/s"),
    "Up": scaled(up.at(-1)?.[1] ?? 0, "bit/s"),
    "Round trip, loss": `${millis(status.rtt_ns)}, ${percent(status.loss)}`,
    "Data used": `${scaled(used, "B")} for ${scaled(status.bytes_sent + status.bytes_received, "B")} of yours`,
    "Open connections": status.streams,
    "Tries this minute": `${status.gate.recent?.length ?? 0} of ${status.gate.limit} used`,
  });
  showWarning(status);
  drawCarriers(status, samples, span);
  drawSeries("rate", 90, span, highest(1e4, [...down, ...up]), (v) => scaled(v, "bit/s"), { down, up });
  drawSeries("loss", 56, span, highest(0.5, loss), percent, { loss });
  drawSeries("dials", 56, span, status.gate.limit, (v) => `limit ${v}`, { dials });
}

async function refresh() {
  setTimeout(refresh, 1000);
  let timeline;
  try {
    // location.origin drops any password in the address, which fetch would refuse.
    timeline = await (await fetch(`${location.origin}/timeline.json`, { headers, signal: AbortSignal.timeout(3000) })).json();
  } catch {
    showHeader("gone", "The client is not running", "What is drawn below is the last that it reported.", "");
    return;
  }
  render(timeline.status, (timeline.samples ?? []).map((s) => ({ ...s, time: Date.parse(s.time) })), timeline.used);
}

// The link may carry the key for relays' addresses. It leaves the address bar, where a picture would show it.
const headers = location.hash ? { Authorization: `Basic ${btoa(`:${location.hash.slice(1)}`)}` } : {};
if (location.hash) history.replaceState(null, "", location.pathname);
byId("proxy").textContent = location.host;
byId("chrome").textContent = `--proxy-server=socks5://${location.host}`;
refresh();
