// Chooses the page's language, and fills in every element that names a text.

import { preferred, languages } from "./texts.js";

/**
 * Returns an element that the page must have.
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} kind
 */
export function one(id, kind) {
  const found = document.getElementById(id);
  if (!(found instanceof kind)) throw new Error(`the page has no ${id}`);
  return found;
}

/** @param {string} id */
export const byId = (id) => one(id, HTMLElement);

const menu = one("language", HTMLSelectElement);

// A browser that blocks cookies refuses storage too. The page then only forgets.
/**
 * @param {"localStorage" | "sessionStorage"} store
 * @param {string} name
 * @param {string} [value]
 */
export function recall(store, name, value) {
  try {
    if (value) window[store].setItem(name, value);
    return window[store].getItem(name);
  } catch {
    return value;
  }
}

/** @type {import("./texts.js").Language} */
export let language;

/**
 * @param {string} key
 * @param {string[]} args
 */
export const text = (key, ...args) => (language.texts[key] ?? key).replace(/\{(\d)\}/g, (_, i) => args[i] ?? "");

/** @param {number | string} value */
export const number = (value) => String(value).replace(/[\d.]/g, (digit) => language.texts.digits.charAt("0123456789.".indexOf(digit)));

/** @param {string | null | undefined} tag */
export function speak(tag) {
  const chosen = languages.find((l) => l.tag === tag) ?? languages[0];
  if (chosen === language) return;
  language = chosen;
  document.documentElement.lang = menu.value = language.tag;
  document.documentElement.dir = language.rtl ? "rtl" : "ltr";
  for (const node of document.querySelectorAll("[data-text]")) node.textContent = text(node.getAttribute("data-text") ?? "");
  for (const node of document.querySelectorAll("[data-label]")) node.setAttribute("aria-label", text(node.getAttribute("data-label") ?? ""));
}

menu.append(...languages.map((l) => new Option(l.texts.language_name, l.tag)));
menu.addEventListener("change", () => speak(recall("localStorage", "language", menu.value)));
speak(recall("localStorage", "language") ?? preferred);
