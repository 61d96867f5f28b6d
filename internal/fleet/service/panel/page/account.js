import { BadToken, Refusal, get, logOut, newChange, poll, send } from "./api.js";
import { describe, isolated, one, say, show } from "./dom.js";
import { submitOnce } from "./once.js";
import { amountsOf } from "./typed.js";
import { counted, moment, relative, scaled, secondsADay } from "./units.js";
import { expiryOf, stateOf, useOf } from "./user.js";

/** @typedef {import("./user.js").User} User */
/**
 * @typedef {object} Contact
 * @property {string | null} last_contact
 * @property {string} client
 * @property {{at: string, reason: string} | null} last_refusal
 * @property {{client: string, last_heard: string}[]} devices
 * @property {boolean} partial
 */

const refreshEvery = 5000;

// It counts the times that terms have been shown, so that a slow refresh does not replace a change's answer.
let termsShown = 0;

/** @param {string} name */
export async function showAccount(name) {
  const view = show("account");
  const path = `user/${encodeURIComponent(name)}`;
  one(view, "h1", HTMLElement).append(isolated(name));
  try {
    showTerms(view, /** @type {User} */ (await get(path)));
  } catch (error) {
    say(view, error);
    return;
  }
  one(view, ".columns", HTMLElement).hidden = false;
  offerExtension(view, path);
  offerStatus(view, path, "#suspend", "disabled");
  offerStatus(view, path, "#resume", "active");
  say(one(view, "#connection", HTMLElement), "Asking the exits…");
  await Promise.all([showContact(view, path), showHandout(one(view, "#handout", HTMLElement), path)]);
  for (;;) {
    await new Promise((wake) => setTimeout(wake, refreshEvery));
    if (!view.isConnected) return;
    await Promise.all([refreshTerms(view, path), showContact(view, path)]);
  }
}

/**
 * A failure shows below the terms' buttons, which must not move under a finger.
 * @param {HTMLElement} view
 * @param {string} path
 */
async function refreshTerms(view, path) {
  const [part, before] = [one(view, "#age", HTMLElement), termsShown];
  try {
    const user = /** @type {User} */ (await poll(path));
    if (termsShown === before && view.isConnected) showTerms(view, user);
    say(part, "");
  } catch (error) {
    say(part, new Error(`The terms and the use may be out of date. ${error instanceof Error ? error.message : ""}`));
  }
}

/**
 * @param {HTMLElement} view
 * @param {User} user
 */
function showTerms(view, user) {
  termsShown++;
  one(view, "h1", HTMLElement).replaceChildren(isolated(user.username), " ", stateOf(user));
  describe(one(view, "#terms", HTMLElement), {
    Expires: expiryOf(user, moment),
    Used: useOf(user),
    Devices: user.devices ? `at most ${user.devices}` : "no limit",
    Speed: user.rate_kbit ? `at most ${scaled(1000 * user.rate_kbit, "bit/s")}` : "",
    Pool: user.pool,
    "Sold by": user.admin?.username ?? "",
    Note: user.note,
  });
  one(view, "#addition", HTMLElement).textContent = `GB to add${recurrenceOf(user)}`;
  one(view, "#suspend", HTMLButtonElement).disabled = user.status === "disabled";
  one(view, "#resume", HTMLButtonElement).disabled = user.status !== "disabled";
}

/**
 * An addition raises the quota, so where that returns each month, the addition does too.
 * @param {User} user
 */
function recurrenceOf(user) {
  return user.data_limit_reset_strategy === "month" ? " to every month" : "";
}

/**
 * @param {HTMLElement} view
 * @param {string} path
 */
function offerExtension(view, path) {
  const form = one(view, "#extend", HTMLFormElement);
  /** @param {Record<string, string>} fields */
  const extension = (fields) => {
    const amounts = amountsOf(fields);
    if (!amounts.seconds && !amounts.bytes) throw new Refusal("Give the days or the data to add.");
    return newChange("POST", `${path}/extend`, amounts);
  };
  submitOnce(form, path, extension, (answer, fields) => {
    const user = /** @type {User} */ (answer);
    showTerms(view, user);
    const { seconds, bytes } = amountsOf(fields);
    const added = [seconds && counted(seconds / secondsADay, "day"), bytes && `${scaled(bytes, "B")}${recurrenceOf(user)}`];
    return `Added ${added.filter(Boolean).join(" and ")}.`;
  });
}

/**
 * Each status has a button of its own, since a double click would undo a toggle.
 * @param {HTMLElement} view
 * @param {string} path
 * @param {string} selector
 * @param {string} status
 */
function offerStatus(view, path, selector, status) {
  const part = one(view, "#suspension", HTMLElement);
  const button = one(part, selector, HTMLButtonElement);
  button.addEventListener("click", async () => {
    button.disabled = true;
    try {
      showTerms(view, /** @type {User} */ (await send(newChange("PUT", path, { status }))));
      say(part, "");
    } catch (error) {
      if (error instanceof BadToken) logOut(`${error.message} That press of ${button.textContent} changed nothing.`);
      button.disabled = false;
      const isOpen = error instanceof Error && !(error instanceof Refusal);
      say(part, isOpen ? new Error(`${error.message} This change may have been made. Press ${button.textContent} again to be sure.`) : error);
    }
  });
}

/**
 * @param {HTMLElement} view
 * @param {string} path
 */
async function showContact(view, path) {
  const part = one(view, "#connection", HTMLElement);
  try {
    const contact = /** @type {Contact} */ (await poll(`${path}/contact`));
    const refusal = contact.last_refusal;
    const devices = contact.devices.map((d) => `${d.client || "unknown client"}, heard ${relative(new Date(d.last_heard))}`);
    describe(one(part, "dl", HTMLElement), {
      "Last contact": contact.last_contact ? moment(new Date(contact.last_contact)) : "none known",
      Client: contact.client || "unknown",
      "Last refusal": refusal ? `${refusal.reason}\n${moment(new Date(refusal.at))}` : "none known",
      Online: devices.join("\n") || (contact.partial ? "no device known" : "no device"),
    });
    say(part, contact.partial ? "Some exit did not answer, so this may be incomplete." : "");
  } catch (error) {
    describe(one(part, "dl", HTMLElement), {}); // an old contact would pass for the present one
    say(part, error);
  }
}

/**
 * @param {HTMLElement} part
 * @param {string} path
 */
async function showHandout(part, path) {
  try {
    const { text, qr } = /** @type {{text: string, qr: string}} */ (await get(`${path}/qr`));
    Object.assign(one(part, "img", HTMLImageElement), { src: qr, hidden: !qr });
    one(part, "code", HTMLElement).textContent = text;
    const copy = one(part, "button", HTMLButtonElement);
    copy.hidden = !isSecureContext;
    copy.addEventListener("click", () => navigator.clipboard.writeText(text).then(() => say(part, "Copied."), (error) => say(part, error)));
  } catch (error) {
    say(part, error);
  }
}
