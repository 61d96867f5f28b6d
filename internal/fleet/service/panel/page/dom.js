// Texts enter the page only through these functions, as text nodes.

/**
 * @param {string} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/**
 * Returns an element that the page must have.
 * @template {Element} T
 * @param {ParentNode} within
 * @param {string} selector
 * @param {new () => T} kind
 */
export function one(within, selector, kind) {
  const found = within.querySelector(selector);
  if (!(found instanceof kind)) throw new Error(`the page has no ${selector}`);
  return found;
}

/**
 * Replaces the view with a copy of a template. Once it is replaced in turn, it is no longer connected.
 * @param {string} name
 */
export function show(name) {
  const view = element("div", "", one(document, `template#${name}`, HTMLTemplateElement).content.cloneNode(true));
  one(document, "main", HTMLElement).replaceChildren(view);
  return view;
}

/**
 * Puts a message, or an error's, in the first output of a part of the page.
 * @param {ParentNode} within
 * @param {unknown} message
 */
export function say(within, message) {
  const output = one(within, "output", HTMLOutputElement);
  output.value = message instanceof Error ? message.message : String(message);
  output.classList.toggle("bad", message instanceof Error);
}

/**
 * @param {string} word
 * @param {string} tone good, warn or bad
 */
export function badge(word, tone) {
  return element("span", `badge ${tone}`, word);
}

/**
 * Keeps a text that may run from right to left from reordering its neighbours.
 * @param {string} text
 */
export function isolated(text) {
  return element("bdi", "", text);
}

/**
 * Fills a list of terms, and leaves out those that have no text.
 * @param {Element} list
 * @param {Record<string, string>} texts
 */
export function describe(list, texts) {
  const given = Object.entries(texts).filter(([, text]) => text);
  if (list.textContent === given.flat().join("")) return; // which keeps what is selected
  list.replaceChildren(...given.flatMap(([term, text]) => [element("dt", "", term), element("dd", "", isolated(text))]));
}
