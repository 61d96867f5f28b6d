# Answers that the service could not know

Found by independent testers, models (`cut-off-service-serves-stale-pages`, `new-address-called-unknown`, `health-ok-while-sqlite-is-locked`, `late-body-is-called-invalid`).

| How it showed | Cause | Fix |
|---|---|---|
| Cut off from the exits, the service gave a revoked account its link, with no end. | Pages waited only for the first catching up. | They get 503 unless the last round is recent and the exits are in reach. So does an unknown token. |
| A new address was called unknown, and its client gave up. | After a second's wait, silence passed for absence. | An address is unknown only after a job has heard the exits. Visitors share one such job at a time. |
| `/health` gave 200 while another program's read kept every change from committing. | It gave the last round's result however old, and the log was written by the round that was stuck. | A round that is 5 s old is a fault. Every 2 s the service also asks for the locks that a change needs, and writes nothing. |
| A body that came late got 422, so a bot stopped repeating a payment that had counted. | Every unknown error was 422. | A body that does not arrive gets 503, at the log-in too. 408 would be truer, but the manual has bots repeat only after 503. |

Four more of the kind were mended with them. A list was read in many transactions, between which the database could be restored, and now fails then. The panel's search read before it had heard the exits. In a month's first moment, an exit that had yet to turn the month had last month's use charged (`TestLastMonthsUseIsNotChargedThoughTheExitHasYetToTurnTheMonth`). And pages could fill the queue to an exit that changes need, of which they now get a quarter.

**Cost.** Pages are down whenever the API is for want of exits, where they used to be stale. A search takes one more round trip to the exits.

**Tests** (internal/lab/e2e/accounts): `TestAPageSaysWhatItCannotKnow`, `TestAServiceWhoseFileIsLockedIsNotHealthy`, `TestABodyThatDoesNotArriveIsNotCalledWrong`.
