# Where the time goes

**The question.** Where does the time go when the brief's whole fleet, with 300,000 sessions, 400 relays and 60 exits, goes through its storm on `field`?
That fleet has run only on `hostile`, where every user has the same link. One machine of 32 cores drives about 4,500 sessions, so it cannot show 100,000 that redial together.

**The rehearsal's question** comes first. A link of `field` costs the lab more CPU than one of `hostile`, so does a machine still carry its share of 2,222 clients? That takes 13 machines of 8 cores.
