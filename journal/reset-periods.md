# A reset begins a period

## The problem

A reset stored the account's lifetime total, and the charge was whatever came above it. So a reset was only as good as the total that some exit gave at that moment.
Exits had to decide whether they had "all" of a count. That took `filling.go`: passes, absences, doubts, and a list of exits that had ever started, which relays carried.
It still guessed wrong after a cut with half of the relays, and when a spare server first started while the only other was down. The reset was then confirmed and gave nothing back.
When it refused to guess, resets and reads failed for as long as a dead exit was not retired.

## The design

**A reset needs no count.** It is a signed cell whose time is a label. Each exit labels what it counts with the last reset that it knows, and the charge is the sum under the present label.
Bytes that turn up late have an old label and cost nothing. A fold drops labels that are out of date, so after 30 resets an account's sheet was still under 250 bytes.

**No exit judges the fleet.** It says what it holds, and whether it has sheets that a keeper is not known to have. The reader knows who has answered.
A count is exact if all exits have answered and none is behind, and a lower bound otherwise.

## Options

Only the last row of each table was built. The others were rejected on paper.

| Where the label goes | Why |
|---|---|
| Nowhere: split by the hour of use | An entry has one hour for a whole month, and finer times would help a seized disk to match users to moments. |
| A made-up account id for each period | No format changes, but a fold cannot tell a stale period from an account that it has yet to hear of, so sheets grow for ever. |
| A second format of sheet | An exit of the fourth release refuses the whole call, and after a rollback drops such sheets as damaged, with other accounts' counts in them. |
| Two entries with no bytes, dated in the 1970s | Every release reads the sheet and gets the same totals. By the encoding it costs about 10 bytes for each account that has been reset, beside 12 for an entry. |

| The label | Why |
|---|---|
| A counter | A reset that was lost and is made again would reuse its number. |
| 16 bits of the time | One stale label in 65,536 would match, which is many accounts in a large fleet. |
| The time, raised above the last one's | It fits the cell that resets already had. A total of 2⁶⁴ − 1 marks it, which an earlier exit reads as "all is forgiven", so nobody who has paid is locked out. |

## What it costs

- An exit that has not heard of a reset labels with the one before, so what it serves until then is not charged. That is at most what was left of the old quota.
- A read waits up to a second for the slowest exit, where it used to wait for two keepers. This was not measured under load.
- A bot that ignores `used_at_least` can show too little use while an exit is down. It used to get 503, or a wrong count that was called exact.
- A hold compares totals. If it begins on a bound, it also notes the hour, and older bytes that turn up do not end it. Bytes from that same hour still do.

## Tests that went

The tests of `filling_test.go` asked when an exit vouches. `TestAReadIsRightOrIsCalledABound` replaces them with seeded rounds of crashes, cuts, wipes and growth.
In it no read may be too high, or too low without saying so, and all must be exact once the fleet is sound.
