# The service kept its settings in a connection, and took any table called `notes` for its own

**Behind PgBouncer** the service could not connect, since it sent three settings as start-up parameters. A pooler that was told to ignore those dropped the limit on the writers' lock,
so one paused instance stopped the others for good. Each transaction now sets them itself. That is free for a writer, whose first statement takes the lock, and one more round trip for a reader.

In transaction mode a pooler also loses prepared statements. Preparing none would have cost every direct connection its plans, so the service notices a pooler by the process id that it makes up.
The first version of that check used the simple protocol, which the driver refuses for a database that is not in UTF-8.

**A shop's own table `notes`** made the service believe that its tables existed. It now knows its own by their columns, and uses the schema `larchway` if a name is taken.
Always using that schema was simpler, but would have parted a new instance from an existing database, and merged two networks that a `search_path` keeps apart.

Test: `TestTheServiceSharesADatabaseBehindAPooler`.

**Two faults of routers were not mended.** With `mwan3`, the kill switch refuses the monitor's pings and the monitor then puts the LAN offline. The client only says so and names the remedy, since letting
another program's marked pings out would be a hole in the kill switch. Two modems on one switch still count as one uplink. A socket can be bound to a device and not to a gateway, so that needs routing rules and root.
