import { Refusal, send } from "./api.js";
import { one, say } from "./dom.js";
import { secondsADay } from "./units.js";

/** @typedef {import("./api.js").Change} Change */
/** @typedef {{change: Change, fields: Record<string, string>, at: number}} Unconfirmed */

/**
 * Has a form make each change once. Until the service has given a clear answer, the form is locked and can
 * only repeat that change under its key, even after a reload. It is then emptied, so a second click adds nothing.
 * @param {HTMLFormElement} form
 * @param {string} name the form's, among those of all accounts
 * @param {(fields: Record<string, string>) => Change} changeOf
 * @param {(answer: unknown, fields: Record<string, string>) => void} done
 */
export function submitOnce(form, name, changeOf, done) {
  const button = one(form, "button", HTMLButtonElement);
  const slot = `unconfirmed ${name}`;
  const advice = `This change may have been made. Press ${button.textContent} again to be sure: it counts only once.`;
  let unconfirmed = recall(slot);
  if (unconfirmed) {
    lock(form, unconfirmed.fields);
    say(form, new Error(advice));
  }
  const settle = () => {
    sessionStorage.removeItem(slot);
    unconfirmed = null;
    for (const input of inputsOf(form)) input.disabled = false;
  };
  button.addEventListener("click", (click) => {
    if (click.detail > 1) click.preventDefault(); // it would only replace the first click's result with a complaint
  });
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (button.disabled) return;
    button.disabled = true;
    try {
      if (unconfirmed && !isRepeatable(unconfirmed)) throw new Refusal("That was over a day ago, so a repeat could count twice. Reload, and see whether it was made.");
      const fields = unconfirmed?.fields ?? fieldsOf(form);
      unconfirmed ??= { change: changeOf(fields), fields, at: Date.now() };
      sessionStorage.setItem(slot, JSON.stringify(unconfirmed));
      lock(form, fields);
      say(form, "Saving…");
      const answer = await send(unconfirmed.change);
      if (!form.isConnected) return; // nobody has seen the answer, so the next such form offers the repeat
      settle();
      form.reset();
      done(answer, fields);
    } catch (error) {
      if (error instanceof Refusal) settle();
      say(form, unconfirmed && error instanceof Error ? new Error(`${error.message} ${advice}`) : error);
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

/** @param {string} slot */
function recall(slot) {
  /** @type {Unconfirmed | null} */
  const stored = JSON.parse(sessionStorage.getItem(slot) ?? "null");
  return stored && isRepeatable(stored) ? stored : null;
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
