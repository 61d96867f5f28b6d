// Package join binds a carrier to a session. It holds both sides of the
// handshake, the sealing of session packets, and the notes that the client
// and the exit exchange inside a session. It does no I/O and reads no clock.
//
// # Packets
//
// The first byte of a packet is a 2-bit [Type] and a 6-bit [Slot]. The client
// counts slots up on each carrier, skipping those still in use; the exit keys
// a join by its carrier and slot.
//
//	client                                   exit
//	Hello    (Noise IK: e, es, s, ss) →      repeated, same bytes, until answered
//	                                  ←      Welcome (e, ee, se), cached for repeats
//	Data                              ⇄      Data
//	                                  ←      Unknown
//
// The client's static key is the session's own, and the [SessionID] is its hash.
// So no exit, whatever it has served or been asked, can join a session elsewhere.
//
// A Hello changes nothing at the exit, but for putting off an expiry that is
// less than a second away, and sealing a copy that it asks to take over.
// The exit acts on an [Accepted] Hello when
// the join's first Data packet arrives, so a replay is harmless and the
// client may drop any Welcome that it no longer wants.
//
// Unknown answers Data for which the exit has no keys. Anyone on the path can
// forge it, so it is only ever a reason to send a [Resume] on a new slot.
//
// # Start
//
// The client makes a key with [NewSessionKey] and sends [Start] with epoch 0, on as
// many carriers as it likes. The first Accepted opens epoch 1 at that exit.
// The client keeps that Welcome's [Ticket] and the Hello's FirstStream for the
// whole epoch. It may use other Accepted answers from the same exit, and must
// drop those from any other. Once it has sent Data it never sends Start for
// this id again: an exit that had restarted would repeat its requests.
//
// [Elsewhere] sends the client to another exit; [RetryAfter] asks for a new
// Hello later; [Refused] and [Revoked] say why the account is not served.
//
// As each epoch opens, the client sends its primary a [Mandate]. Other exits
// need that before they take the primary's records, or give way to it.
//
// # Resume
//
// Every further join of an epoch is a [Resume], with that epoch, its Ticket
// and its FirstStream. If no Data of the epoch has reached the exit yet, the
// Ticket proves that this same process accepted it, and the epoch opens now.
// So [NotHere] in answer to a Resume is final: the primary has lost the
// session, and the client takes over at once. [Stale] means that a later
// epoch exists; the client ignores it unless it answers a Hello of its present
// epoch, when it counts as NotHere.
//
// # Standby
//
// The exit announces each standby in a [Standby] note once that exit holds a
// whole copy. The client remembers the newest, and then echoes its generation
// in [NoteEcho]. Each epoch begins at generation 0, with no standby.
//
// # Takeover
//
// When relays answer and the primary does not, the client sends [Ask] to the
// standby, or to any other exit if that one is silent too. The verdict
// [Answer] says whether that exit still hears the primary. Exits notice a
// killed peer at once and a paused one after [Silence]. A repeated Hello gets
// the cached answer, so each new question needs a new Hello.
//
// A standby that loses the primary sends the client a [Notice] unasked, and
// answers Ask as it would Takeover. The client may use that offer or drop it.
// If the standby is warning a crowd, a client whose user is not waiting takes its turn.
//
// To take over, the client detaches from its epoch for good and sends
// [Takeover] with that epoch and the newest generation it echoed: first to the
// standby, then to the other exits by falling [Score]. An exit with a copy no
// older than that answers Accepted, with a new Ticket and what it knows of each
// stream. The client resets its streams, but for
// those that a [Pledge] lets it send again, adds one to its epoch, and goes on
// as after Start. If More is set, it meanwhile repeats the Takeover with a
// FinalsFrom for each later page that it needs. Once the epoch has opened, those
// pages come with [Stale]. An exit with no such copy says
// NotHere. When every exit has said so or stayed silent, the session is lost,
// and the client starts another under a new id. It asks again, though, if none
// has answered and relays still reach one.
//
// # Expiry
//
// The primary, or after its death the standby, answers a Resume or a Takeover
// that comes too late with [Expired] and the streams' final offsets, paged in
// the same way. The client resets its streams and starts under a new id.
// Every other answer that ends an epoch has those offsets too.
//
// # Drain and goodbye
//
// An exit that is shutting down sends a [Drain] note and answers Start with
// Elsewhere. (It accepts a Takeover, and then drains that session too.) The
// client starts a second session at another exit, opens new streams and flows
// there, and sends [NoteGoodbye] when the old one has no streams left. At the
// deadline the exit resets the rest. It may leave as soon as no stream is open.
// A client that shuts down says goodbye too; the exit receipts the note and
// forgets the join.
//
// An account that is revoked or runs out gets [NoteRevoked]; its session ends
// a moment later, and further Hellos are answered Revoked or Refused. A device too many gets [NoteTurnedAway] instead.
package join
