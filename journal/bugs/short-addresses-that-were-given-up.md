# A short address was given up, or misread

**Found by** an independent tester, a model.

| Case | Cause | Fix |
|---|---|---|
| `address-portal-ends-client`, `stranger-404-ends-client` | A page that did not open, or a 404, ended the client. The certificate is not checked, so a Wi-Fi portal can send either. | Only a sealed reply is final. The client says at once that the address may have been replaced, and goes on trying. |
| `address-second-ip-never-tried` | Only the name's first address was dialled, and IPv6 only if there was no IPv4. | Each address is dialled in turn, and counts as a dial. One with no route costs none. A second name server is asked if the first denies the name. |
| `address-after-bots-prefix` | In `PANEL/https://HOST/TICKET`, `https:` was taken for a folder. | A segment that ends in a scheme is no folder. |
| `address-refused-by-own-clients` | The operator's command and the clients had different ideas of a URL. | Clients take underscores and escaped folders, and the command refuses whatever their parser would not read back. |

The service cannot seal a "no such account", since it no longer has a replaced address's secret, and it must answer strangers as its cover site does.

**Cost.** A client with a replaced address no longer exits. It tries every 30 s, within the limit of six dials.

**Tests.** `TestAStrangersAnswerIsNotFinal`, `TestEveryAddressOfAHostIsTried`, `TestAnAddressIsFoundBehindAnotherURL`, `TestClientsReadEveryBaseThatAnOperatorMaySet`.
