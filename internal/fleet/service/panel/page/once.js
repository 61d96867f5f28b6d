import { BadToken, Refusal, logOut, send } from "./api.js";
import { one, say } from "./dom.js";
import { secondsADay } from "./units.js";

/** @typedef {import("./api.js").Change} Change */
/** @typedef {{change: Change, fields: Record<string, string>, at: number}} Unconfirmed */

const slotPrefix = "unconfirmed ";
const tooOld = "An earlier change was not confirmed. That was over a day ago, so a repeat could count twice. Reload, and see whether it was made.";

/** Describes the changes that may or may not have been made. */
export function unconfirmedChanges() {
  return Object.keys(sessionStorage).filter((slot) => slot.startsWith(slotPrefix)).map((slot) => {
    const account = slot.split("/")[1];
    return account ? `an extension of ${decodeURIComponent(account)}` : "a new account";
  });
}

/**
 * Has a form make each change once. Until the service has given a clear answer, the form is locked and can
 * only repeat that change under its key, even after a reload. It is then emptied, so a second click adds nothing.
 * @param {HTMLFormElement} form
 * @param {string} name "add", or the path of the account that the form extends
 * @param {(fields: Record<string, string>) => Change} changeOf
 * @param {(answer: unknown, fields: Record<string, string>) => string} done returns the confirmation
 */
export function submitOnce(form, name, changeOf, done) {
  const button = one(form, "button", HTMLButtonElement);
  const slot = slotPrefix + name;
  const advice = `This change may have been made. Press ${button.textContent} again to be sure: it counts only once.`;
  let confirmation = ""; // until something is typed
  /** @type {Unconfirmed | null} */
  let unconfirmed = JSON.parse(sessionStorage.getItem(slot) ?? "null");
  if (unconfirmed) {
    lock(form, unconfirmed.fields);
    say(form, new Error(isRepeatable(unconfirmed) ? advice : tooOld));
  }
  const settle = () => {
    sessionStorage.removeItem(slot);
    unconfirmed = null;
    for (const input of inputsOf(form)) input.disabled = false;
  };
  if (unconfirmed && !isRepeatable(unconfirmed)) {
    settle();
    form.reset();
  }
  button.addEventListener("click", (click) => {
    if (click.detail > 1) click.preventDefault(); // the first click's result stands
  });
  form.addEventListener("input", () => {
    confirmation = "";
  });
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (button.disabled) return;
    button.disabled = true;
    const isFirstTry = !unconfirmed;
    try {
      if (unconfirmed && !isRepeatable(unconfirmed)) throw new Refusal(tooOld);
      const fields = unconfirmed?.fields ?? fieldsOf(form);
      unconfirmed ??= { change: changeOf(fields), fields, at: Date.now() };
      sessionStorage.setItem(slot, JSON.stringify(unconfirmed));
      lock(form, fields);
      say(form, "Saving…");
      const answer = await send(unconfirmed.change);
      if (!form.isConnected) return; // nobody has seen the answer, so the next such form offers the repeat
      settle();
      form.reset();
      confirmation = done(answer, fields);
      say(form, confirmation);
    } catch (error) {
      if (error instanceof Refusal || error instanceof BadToken && isFirstTry) settle();
      if (error instanceof BadToken) logOut(isFirstTry ? `${error.message} Nothing was added or extended.` : error.message);
      else if (error instanceof Refusal && confirmation) say(form, `${confirmation} ${error.message}`); // a second press, of the emptied form
      else say(form, unconfirmed && error instanceof Error ? new Error(`${error.message} ${advice}`) : error);
    } finally {
      button.disabled = false;
    }
  });
}

/**
 * The service remembers a key for a day.
 * @param {Unconfirmed} unconfirmed
 */
function isRepeatable(unconfirmed) {
  return Date.now() - unconfirmed.at < 1000 * secondsADay;
}

/** @param {HTMLFormElement} form */
function inputsOf(form) {
  return [...form.querySelectorAll("input"), ...form.querySelectorAll("textarea")];
}

/** @param {HTMLFormElement} form */
function fieldsOf(form) {
  return Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value)]));
}

/**
 * @param {HTMLFormElement} form
 * @param {Record<string, string>} fields
 */
function lock(form, fields) {
  for (const input of inputsOf(form)) {
    input.disabled = true;
    if (input instanceof HTMLInputElement && input.type === "checkbox") input.checked = input.name in fields;
    else input.value = fields[input.name] ?? "";
  }
}
