import { recall } from "./words.js";

// The page's link may carry the key for relays' addresses and the app's controls. It leaves
// the address bar, where a picture would show it, and stays with this tab for a reload.
/** @type {string | null | undefined} */
let key;
function takeKey() {
  key = recall("sessionStorage", "key", location.hash.slice(1));
  if (location.hash) history.replaceState(null, "", location.pathname);
}
takeKey();
addEventListener("hashchange", takeKey);

/**
 * @param {string} path
 * @param {RequestInit} options
 */
export function request(path, options) {
  /** @type {Record<string, string>} */
  const headers = key ? { Authorization: `Basic ${btoa(`:${key}`)}` } : {};
  // location.origin drops any password in the address, which fetch would refuse.
  return fetch(location.origin + path, { headers, ...options });
}
