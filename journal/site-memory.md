# What a stranger can hold at the site

The site bounded connections, and took each for 70 KB. But one over HTTP/2 could start 250 answers and take none (18 MB), and one over HTTP/3 could begin 100 headers and finish none (10 MB).

| Option | Outcome |
|---|---|
| Offer each connection a few streams | Not built. The number is in the handshake, and an unusual one marks the server. 2,048 connections of 16 would still hold 3 GB. |
| A timeout for each request | Not built. It bounds how long, and not how much. |
| One table of 1,024 requests for all connections; when it is full, the address with most loses a connection (chosen) | 30 such connections leave under 1,400 goroutines, of 6,000 and 3,000, and another address's download goes on |

Package http3 calls nothing until a request's headers are whole, so the site accepts HTTP/3 streams itself and counts from there. Receive windows are 64 KB, as nginx's are, since bytes that
nobody reads are memory too. Connections and unfinished QUIC handshakes are shared by address in the same way.
