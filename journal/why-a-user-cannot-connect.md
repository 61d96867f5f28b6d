# Exits remember each account's last contact in memory, and are asked only when somebody looks

**The problem.** An operator could see an account's state and the hour of its last use. No command showed that a device had been turned away, which
client a user ran, or whether their attempts reached an exit at all. That last question divides a blocked relay from a refused account.

| Option | Against |
|---|---|
| Put contacts and refusals in the signed counts of use, which three exits keep | Every refused handshake would become a write to three disks, and a seized disk would hold each account's habits to the second |
| Give them with every read of an account | A read asks only half of the exits to be prompt. This would make each wait for all |
| **A bounded table in each exit's memory, and a call of its own that asks all exits** | A restart forgets it. The hour of the last use then stands in |

The table has one entry an account, so a client that is refused a thousand times pushes nobody out. It keeps the last 16,384 accounts at least.

**The client's version** is a new last field of the Hello, which earlier exits ignore. It takes up to 50 bytes of a freeze allowance, so a Hello that only adds a carrier leaves it
empty. It names the release and the system, and nothing of the device. It is the client's own word, so readers replace whatever a terminal would act on.

A test with three exits covers a device too many, a suspension and an exit that is down. The cost of the table's lock in a storm of joins was not measured.
