import { showAccount } from "./account.js";
import { showAccounts, showAdd } from "./accounts.js";
import { isLoggedIn, logIn, logOut } from "./api.js";
import { ignoreStrayClicks } from "./clicks.js";
import { one, say, show } from "./dom.js";
import { showFleet } from "./fleet.js";
import { unconfirmedChanges } from "./once.js";

const warning = one(document, "#warning", HTMLElement);

// The fragment chooses the view. No view changes anything by being opened, so a link to one is harmless.
function route() {
  const nav = one(document, "nav", HTMLElement);
  nav.hidden = !isLoggedIn();
  for (const link of nav.querySelectorAll("a")) link.ariaCurrent = link.hash === (location.hash || "#accounts") ? "page" : null;
  const name = accountInFragment();
  say(warning, "");
  if (nav.hidden) showLogIn();
  else if (name) void showAccount(name);
  else if (location.hash === "#add") showAdd();
  else if (location.hash === "#fleet") showFleet();
  else showAccounts();
}

function accountInFragment() {
  try {
    return decodeURIComponent(/^#account\/(.+)/.exec(location.hash)?.[1] ?? "");
  } catch {
    return "";
  }
}

function showLogIn() {
  const form = one(show("log-in"), "form", HTMLFormElement);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    say(form, "Checking…");
    try {
      await logIn(one(form, "input", HTMLInputElement).value.trim());
      route();
    } catch (error) {
      say(form, error);
    }
  });
}

/** Returns a sentence about the changes that a log-out would forget, or nothing. */
function doubts() {
  const changes = unconfirmedChanges();
  return changes.length > 0 ? `Not confirmed, and may have been made: ${changes.join(", ")}.` : "";
}

one(document, "#log-out", HTMLButtonElement).addEventListener("click", (click) => {
  const isWarned = warning.textContent !== "" && click.detail <= 1;
  if (!doubts() || isWarned) logOut("");
  else say(warning, new Error(`${doubts()} Repeat that on its page first, or press Log out again to forget it.`));
});
addEventListener("log-out", (event) => {
  const forgotten = doubts() && `${doubts()} Look at the account before you make it again.`;
  const sentences = [event instanceof CustomEvent ? String(event.detail) : "", forgotten].filter(Boolean);
  sessionStorage.clear(); // with those changes, whose keys would mean nothing to another admin
  route();
  if (sentences.length > 0) say(one(document, "main", HTMLElement), new Error(sentences.join(" ")));
});
ignoreStrayClicks();
addEventListener("hashchange", route);
route();
