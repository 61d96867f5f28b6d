# A setting that comes after later extensions were folded

**The problem.** Old [additions](additions.md) are folded into one number. A setting that a copy of the folder had kept to itself for a month could not be put among them, so the account got the higher of the two.
A higher setting lost the paid extensions, and a lower one was ignored. The random histories had to be kept from making such a setting.

| Option | Verdict |
|---|---|
| The setting notes the total of extensions that its writer knew, and the rest are added | Not built. A folder that is kept offline may know nothing of the last year, so all of that year would be added. A total also cannot say where an account had lapsed. |
| Never fold | Not built. A bot may top up hundreds of times a day, and each change writes the whole row to every exit. |
| Stamp the setting anew when it is synced | Not built. It would overrule every extension since. |
| **The carry keeps a trail of up to 32 steps** | Built. |

An extension turns an expiry x into max(x, time) + amount. Two in a row do the same as one whose amount is their sum and whose time is max(time₁, time₂ − amount₁). So neighbours can be joined with no loss, even across a lapse.
Only a setting that falls between them can tell. The joined step has the later stamp, so such a setting keeps both, and a customer never loses what was paid after it. The pair that spans the least time for its age is joined first.

## Results

- In 500 seeded histories of up to 96 extensions with lapses, none got too little, and all with up to 32 were exact to the second.
- The random histories of a whole market now let the folder keep a setting for 40 days. None of 3,000 ended wrong.
- A row with an expiry that is extended monthly grows by about 8 bytes a month, and stops at 319, where it stayed at 62. One that is extended hourly stops at 849, where it was 641.

**What remains.** After 60 days of hourly extensions, a setting that is two days late or more keeps up to 30% more of them than it should. An exact answer for every time needs every amount, so no row of bounded size can give it.
A joined step could also keep its additions' least gap and greatest amount, which bound how much came after a setting. That was not built. It would pass the test, whose sales are perfectly regular, and do little for a real account.
