import { Refusal, get, newChange, send } from "./api.js";
import { describe, isolated, one, say, show } from "./dom.js";
import { submitOnce } from "./once.js";
import { counted, moment, relative, scaled } from "./units.js";
import { amountsOf, expiryOf, stateOf, useOf } from "./user.js";

/** @typedef {import("./user.js").User} User */
/**
 * @typedef {object} Contact
 * @property {string | null} last_contact
 * @property {string} client
 * @property {{at: string, reason: string} | null} last_refusal
 * @property {{client: string, last_heard: string}[]} devices
 * @property {boolean} partial
 */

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
  await Promise.all([showContact(view, path), showHandout(one(view, "#handout", HTMLElement), path)]);
}

/**
 * @param {HTMLElement} view
 * @param {User} user
 */
function showTerms(view, user) {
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
  submitOnce(form, path, extension, (answer, { days, gigabytes }) => {
    const user = /** @type {User} */ (answer);
    showTerms(view, user);
    const added = [days && counted(Number(days), "day"), gigabytes && `${gigabytes} GB${recurrenceOf(user)}`];
    say(form, `Added ${added.filter(Boolean).join(" and ")}.`);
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
  say(part, "Asking the exits…");
  try {
    const contact = /** @type {Contact} */ (await get(`${path}/contact`));
    const refusal = contact.last_refusal;
    const devices = contact.devices.map((d) => `${d.client || "unknown client"}, heard ${relative(new Date(d.last_heard))}`);
    describe(one(part, "dl", HTMLElement), {
      "Last contact": contact.last_contact ? moment(new Date(contact.last_contact)) : "none known",
      Client: contact.client || "unknown",
      "Last refusal": refusal ? `${refusal.reason}\n${moment(new Date(refusal.at))}` : "none known",
      Online: devices.join("\n") || "no device",
    });
    say(part, contact.partial ? "Some exit did not answer, so this may be incomplete." : "");
  } catch (error) {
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
