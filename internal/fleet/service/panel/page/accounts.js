import { get, newChange } from "./api.js";
import { element, isolated, one, say, show } from "./dom.js";
import { submitOnce } from "./once.js";
import { amountsOf, devicesOf } from "./typed.js";
import { counted, relative } from "./units.js";
import { expiryOf, pageOf, stateOf, useOf } from "./user.js";

/** @typedef {import("./user.js").User} User */
/** @typedef {{users: User[], total: number, partial: boolean}} Found */

const typingPause = 150;
const partialPause = 1000;

// It outlasts the view, for the way back from an account.
let sought = "";

export function showAccounts() {
  const view = show("accounts");
  const input = one(view, "input", HTMLInputElement);
  const list = one(view, "ul", HTMLUListElement);
  let timer = 0;
  let latest = 0;

  async function search() {
    if (!view.isConnected) return;
    const turn = ++latest;
    try {
      const found = /** @type {Found} */ (await get(`users/find?${new URLSearchParams({ search: sought })}`));
      if (turn !== latest) return;
      list.replaceChildren(...found.users.map(row));
      say(view, summary(found));
      if (found.partial) timer = setTimeout(search, partialPause);
    } catch (error) {
      if (turn !== latest) return;
      list.replaceChildren();
      say(view, error);
    }
  }

  input.value = sought;
  input.addEventListener("input", () => {
    sought = input.value;
    latest++;
    clearTimeout(timer);
    timer = setTimeout(search, typingPause);
  });
  void search();
}

/** @param {Found} found */
function summary({ users, total, partial }) {
  const count = counted(total, "account");
  if (partial) return `${count} so far. The service is still reading them, but finds a whole name at once.`;
  return total > users.length ? `${count}. These are the newest.` : `${count}.`;
}

/** @param {User} user */
function row(user) {
  const expiry = expiryOf(user, relative);
  const link = element("a", "",
    element("div", "title", isolated(user.username), stateOf(user)),
    element("div", "faint", `Used ${useOf(user)}. Expiry: ${expiry}.`),
    element("div", "faint clipped", isolated(user.note)));
  link.setAttribute("href", pageOf(user));
  return element("li", "", link);
}

export function showAdd() {
  const form = one(show("add"), "form", HTMLFormElement);
  submitOnce(form, "add", newAccount, (user) => {
    location.hash = pageOf(/** @type {User} */ (user));
    return "Added.";
  });
}

/** @param {Record<string, string>} fields */
function newAccount(fields) {
  const { seconds, bytes } = amountsOf(fields);
  return newChange("POST", "user", {
    username: fields.username?.trim(),
    note: fields.note,
    expire: seconds && Math.floor(Date.now() / 1000) + seconds,
    data_limit: bytes,
    data_limit_reset_strategy: fields.monthly ? "month" : "no_reset",
    devices: devicesOf(fields),
  });
}
