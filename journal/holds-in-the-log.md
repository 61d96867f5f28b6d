# Holds in the log

**The problem.** A hold was part of one cell of details, began with an ordinary setting, compared totals to see its first use, and was watched only where a database had a note. Each of the four was a bug; see [one](bugs/one-cell-held-several-facts.md) and [the other](bugs/bytes-on-the-wrong-side.md).

## A hold belongs to a setting

Putting an account on hold sets its expiry to none. The hold's cell has that setting's stamp, and counts only while that is the latest setting. So any later setting ends it, by any program, and needs to know nothing of holds. A change of the duration is a new setting.

The time begins with a setting whose stamp is one higher. It therefore ranks where the hold was sold, and not where the service noticed the use. A year that the operator gave in between overrules it, however late it is synced.
Extensions from after the hold are added to it, even one that another half took before it knew of the hold. Two instances that both begin it write the same stamp, and the later expiry holds.

A quota that is given in bytes belongs to its setting in the same way. The note, the owner and the protocols each have a plain cell.
The details of a new account are still one cell, since nothing can cross them yet. That is also the format of release 0.5, so nothing needs a migration.

## Seeing the first use

| Option | Verdict |
|---|---|
| Compare totals, and lower the first when it shrinks | It was what we had. The first total lags by up to 25 s, and counts that return would start the hold. |
| Begin a reset with each hold, and look for bytes under its label | Not built. It would give the quota back. |
| The hour of the last use | Not built. A session that merely ends sets it, and nothing finer is stored. |
| Exits remember it in memory | Not built. It would be lost if an exit restarted while the service was away. |
| **An entry with no bytes, under a label of the hold** | Built. |

Exits keep the stamps of sealed cells, so they see which hold an account is under, and nothing else of it. A session that moves bytes under a hold adds such a mark to its exit's sheet, and the mark is kept and folded like any count.
Keepers of release 0.5 keep it too. The label is below every reset's, since where sheets overlap the highest label prevails, and a lost mark costs less than a lost count.

Totals still decide in three cases. For an account that was issued on hold, any byte is later. An exit of release 0.5 makes no marks, and says so by leaving a field out of its answer. And a hold that release 0.5 made keeps its total, and is given a label as well.

**What remains.** An exit marks use only once it has heard of the hold, as for a reset. If a hold's duration is changed in the seconds between its first use and the service's noticing that, it begins with the next use.
