# The panel changed what was typed, or acted unasked

Found by independent testers, models, in Chromium (`panel-drops-typed-digits`, and steps by hand).

| How it showed | Cause | Fix |
|---|---|---|
| `۳۰` days sold an account with no limit, `1,5` GB sold 15, and the wheel took a day off. | The browser's number fields drop keys and turn with the wheel, and an empty field means no limit. | The fields are plain, and typed.js reads or refuses them. |
| A double click on a row suspended the account. | The second click landed on the new view. | It presses no button there. |
| Long names and notes were cut. | `maxlength` | The service refuses them. |
| "Online" stood after a suspension, and old load stood as the present. | The page was read once, and a plot's last point can be old or a peak. | The page is read every 5 s. The survey has its present load, or none. |
| A revoked token gave a blank form, and a log-out forgot an unconfirmed change. | Both cleared everything in silence. | The form gives the reason and names what is open, and *Log out* warns first. |
| A second press replaced the confirmation with an error. | The emptied form was refused. | The confirmation stays until something is typed. |
| An account's own page said "active" with its use unknown, offered a revoked account renewal, showed a bound as exact, and had "Days left: 0" for an hour. | Unknown use counted as none, and the rest was not looked at. | It says each of these. |

**Cost.** An open account's page asks every exit once in 5 s.

**Tests** (internal/lab/e2e/accounts): those in panel_slips_test.go, of which all but the last drive Chromium.
