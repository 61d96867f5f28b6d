# An invite carries twelve whole relays, in base32

**The problem.** A first connection cannot fetch anything, since a fetch is a dial to an address that
the censor can block. So the link must hold enough relays to get online when half are frozen, survive
chat programs and mail, and fit a QR code that a phone can read.

**What was cut.** Sizes are bytes.

| Part | Plain form | In the invite |
|---|---|---|
| a relay | its signed record, about 135 | the entry alone, about 57. Whoever can change a link can change its authority's key too, so signatures inside it prove nothing |
| a relay's pin | 32 | 16. Forging it takes a second preimage, not a collision |
| an exit | its card, 100 | id and key, 34; three exits, since relays list the rest |
| revisions | 8 a relay | 8 in all: enough to stop an exit that is behind from undoing a newer invite |

That leaves about 935 bytes where the plain form has over 2,100. A link measured 1,508 characters, and
its QR code 109 modules a side.

**Base32 or base64.** Base64 gives a link a sixth shorter. But a QR code stores it at 8 bits a
character and upper-case base32 at 5.5, so the code for base32 is smaller: 8.8 bits a byte against
10.7. Base64's `_` and `-` are also taken for markup or for line breaks, and it does not survive a
program that lower-cases a URL's host. With base32, `-` and `>` can simply be skipped.

**A length as well as a checksum.** With only a checksum, "see you at 7" after the link is valid base32
and would make a good link look damaged. The length says where it ends, and lets a link that was cut
short get its own message. The tests cut, mistype and drop each character in turn.

**Not done.** Deriving a default relay's name from its secret would save some 150 bytes, and would tie
the format to a word generator that should be free to change.
