# The domestic list sent too much direct, and refused guests a site

**Found by** an independent tester, a model.

| Case | Cause | Fix |
|---|---|---|
| `domestic-list-moves-open-call` | Each datagram was judged by the list of its moment, so a newer list moved a call, and its peer saw both addresses. | A socket remembers the way by which it first met each of its latest 1,024 peers or more. |
| `domestic-worldwide-domain-accepted` | Only a short list of top-level domains was refused, so `top` and a heading such as `Shop` went direct. | Only a country's or a place's may go direct as a whole. The command leaves others out and names them, and a client ignores them in a list that release 0.5 published. |
| `domestic-forged-loopback-refuses-guests` | A guest was refused the machine's own address before the rules could choose the tunnel for that name. | The rules are asked first. The other checks concern only what would be dialled directly. |

Refusing a whole list for `top` lost: the most used list for China has that line, and clients would have dropped a list that they had stored.

**Cost.** A UDP socket keeps a small table of its peers. A list must name the domestic sites under a generic top-level domain one by one.

**Tests.** `TestANewListMovesNoOpenCall`, `TestOnlyACountrysTopLevelDomainGoesDirectAsAWhole`, `TestAGuestsListedNameThatIsForgedToLoopbackIsTunnelled`.
