# The API took a request and did something else

**The problem.** `GET /api/users?admin=north` listed every account, so a bot that deleted one reseller's customers revoked them all. `"expire": 0` turned an unused 30-day plan into an endless one. `ada_1` could be sold beside `Ada_1`.
The cause was one habit: the service read the fields that it knew, and passed over the rest.

**The method.** We read `routers/user.py`, `models/user.py`, `db/crud.py`, `dependencies.py` and `jobs/review_users.py` of Marzban 0.8.4. Marzban was not run.

| Found | Choice |
|---|---|
| `admin` in lists and answers | An account stores who sold it. Refusing the parameter was cheaper, but resellers' bots would then not work at all. |
| `expire` of 0, and `on_hold_timeout` of 0, on a hold | They change nothing, as there. |
| A real `expire` on a hold, with no `status` | Refused. Marzban takes it and overwrites it at the first use, so neither reading is safely what the bot meant. |
| `auto_delete_in_days` | Refused, since a revocation here cannot be undone. |
| A query that Go cannot parse, such as `search=50%` | Refused. `URL.Query` drops such a pair silently, which listed everybody. |
| A parameter that is given twice | The last counts. Go takes the first. |
| `online_at` | The start of the hour. Exits store nothing finer, so that a seized disk does not match a user to a moment. |
| A reset there also enables a disabled account and ends a hold with no expiry | Not copied. The source tests `not in (expired or disabled)`, which reads as a slip. |

**Names.** Three designs were weighed, and only the last was built.

1. Fold the names in their table. Every database needs a migration, and an earlier release then finds no name that has a capital.
2. Add a folded row for each name. Rows that an earlier release writes would lack it.
3. Query by `lower(name)`, with a partial index of the names that have a capital. The answer is right with or without the index, and no stored format changes.

Twins that exist already are each reached by their own spelling. One trap remained: after `twin` is deleted, a repeat of that deletion would have fallen through to `Twin`.
So a spelling that has had an account of its own falls through only to one that was issued under the new check.
