import { element } from "./dom.js";

/** @typedef {{x: number, y: number}} Point Both run from 0 to 1. */

/**
 * Draws a line, which is broken where two points are further apart than a gap.
 * @param {Point[]} points
 * @param {number} gap
 */
export function line(points, gap) {
  const namespace = "http://www.w3.org/2000/svg";
  const steps = points.map(({ x, y }, i) => {
    const at = `${x.toFixed(4)} ${(1 - y).toFixed(4)}`;
    return x - (points[i - 1]?.x ?? -Infinity) > gap ? `M${at}h0` : `L${at}`;
  });
  const path = document.createElementNS(namespace, "path");
  path.setAttribute("d", steps.join(""));
  const svg = document.createElementNS(namespace, "svg");
  svg.setAttribute("viewBox", "0 0 1 1");
  svg.setAttribute("preserveAspectRatio", "none");
  svg.setAttribute("aria-hidden", "true");
  svg.append(path);
  return svg;
}

/**
 * Plots values from zero to their peak, or to a higher top. Times are in seconds.
 * @param {string} title
 * @param {{time: number, value: number}[]} samples
 * @param {(value: number) => string} format
 * @param {string} present the last sample may be old, or the peak of some minutes
 */
export function plot(title, samples, format, present, top = 0) {
  const [first, last] = [samples[0], samples.at(-1)];
  if (!first || !last) return element("figure", "card", element("figcaption", "title", title), element("div", "faint", "No exit has answered."));
  const peak = Math.max(...samples.map((s) => s.value));
  const span = Math.max(last.time - first.time, 1);
  const points = samples.map((s) => ({ x: (s.time - first.time) / span, y: s.value / (Math.max(peak, top) || 1) }));
  const missedSurveys = 35;
  return element("figure", "card",
    element("figcaption", "title", title, element("span", "", present)),
    element("div", "faint", `Peak ${format(peak)}`),
    line(points, Math.max(missedSurveys / span, 0.01)),
    element("div", "faint axis", element("span", "", clock(first.time)), element("span", "", clock(last.time))));
}

/** @param {number} seconds */
function clock(seconds) {
  return new Date(1000 * seconds).toLocaleTimeString("en-GB", { timeStyle: "short" });
}
