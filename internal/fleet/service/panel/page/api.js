// The token is kept for this tab alone, and is sent only by these functions. There is no cookie,
// so a request that another site forges carries nothing that the service would accept.

/** The service has answered that it did nothing. After any other error, a change may have been made. */
export class Refusal extends Error {}

/** The service does not take the token. It did nothing, but an earlier try of the same change may have been made. */
export class BadToken extends Error {}

/** @typedef {{method: string, path: string, body: object, key: string}} Change */

// The service gives up on the exits after 15 s.
const patience = 20_000;

export function isLoggedIn() {
  return sessionStorage.getItem("token") !== null;
}

/**
 * Checks a token by the one call that works while the exits are down.
 * @param {string} token
 */
export async function logIn(token) {
  if (!/^[!-~]+$/.test(token)) throw new Refusal("That is not a token.");
  await request("fleet?span=1s", token, {});
  sessionStorage.setItem("token", token);
}

/**
 * Asks the panel to forget the token.
 * @param {string} reason for the log-in form
 */
export function logOut(reason) {
  dispatchEvent(new CustomEvent("log-out", { detail: reason }));
}

/** @param {string} path */
export async function get(path) {
  try {
    return await poll(path);
  } catch (error) {
    if (error instanceof BadToken && isLoggedIn()) logOut(error.message);
    throw error;
  }
}

/**
 * Is get for what nobody has just asked for. It logs nobody out, who may be typing.
 * @param {string} path
 */
export function poll(path) {
  return request(path, sessionStorage.getItem("token"), {});
}

/**
 * Returns a change that counts once, however often it is sent.
 * @param {string} method
 * @param {string} path
 * @param {object} body
 * @returns {Change}
 */
export function newChange(method, path, body) {
  return { method, path, body, key: crypto.getRandomValues(new Uint32Array(4)).join("-") };
}

/** @param {Change} change */
export function send({ method, path, body, key }) {
  return request(path, sessionStorage.getItem("token"), { method, body: JSON.stringify(body), headers: { "Idempotency-Key": key } });
}

/**
 * @param {string} path
 * @param {string | null} token
 * @param {{method?: string, body?: string, headers?: Record<string, string>}} options
 * @returns {Promise<unknown>}
 */
async function request(path, token, options) {
  const headers = { ...options.headers, Authorization: `Bearer ${token}` };
  let response, answer;
  try {
    response = await fetch(`../api/${path}`, { ...options, headers, signal: AbortSignal.timeout(patience) });
    answer = await response.json();
  } catch (cause) {
    throw new Error("The service does not answer.", { cause });
  }
  if (response.ok) return answer;
  if (response.status === 401) throw new BadToken("That token is wrong, or has been revoked.");
  const sentence = `${String(answer.detail).replace(/^./, (first) => first.toUpperCase())}.`;
  // After too many requests, an earlier try of the same change may still have been made.
  throw response.status >= 500 || response.status === 429 ? new Error(sentence) : new Refusal(sentence);
}
