# A CDN refused POST in a way that the client did not know

**Found by** an independent tester, a model: `cdn-drops-posts`, `cdn-without-post-limits-rate` and `cdn-small-bodies-stall-upload`.

**How it showed.** Behind an nginx that answered POST with 404 or with nothing, the client got no session. So it did behind one that passed only GET, at ten requests a second. With bodies limited to 1 KB it connected, but an upload of 20 KB took a minute.

**Cause.** The client tried GET only after a status from a list, only until any POST had passed, and kept to it only if that one GET passed. Each of those took an unknown failure for a final one.

**Fix.** `uploadMethod` goes by what has passed. A POST that fails, and is larger than any that has passed, turns the carrier to GET for a minute. A GET that is only told to wait leaves that so, and one that is refused turns it back.
nginx's `return 444` resets the request in a way that ends the whole connection, so that lesson is kept for the CDN's address for an hour.

**Cost.** One passing failure of a carrier's largest POST so far limits its bodies to 2,900 bytes for a minute. A CDN that drops the connection costs each client one dial an hour.

**Tests.** `cdn_method_test.go` in `internal/carrier/endpoint`.
