import { showAccount } from "./account.js";
import { showAccounts, showAdd } from "./accounts.js";
import { isLoggedIn, logIn, logOut } from "./api.js";
import { one, say, show } from "./dom.js";
import { showFleet } from "./fleet.js";

// The fragment chooses the view. No view changes anything by being opened, so a link to one is harmless.
function route() {
  const nav = one(document, "nav", HTMLElement);
  nav.hidden = !isLoggedIn();
  for (const link of nav.querySelectorAll("a")) link.ariaCurrent = link.hash === (location.hash || "#accounts") ? "page" : null;
  const name = accountInFragment();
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

one(document, "#log-out", HTMLButtonElement).addEventListener("click", logOut);
addEventListener("hashchange", route);
route();
