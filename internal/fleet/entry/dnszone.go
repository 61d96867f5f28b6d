package entry

// DNSZone is the table of the zone in which clients ask for advice. Its one row has the key 0.
const DNSZone Table = 15

// SignedZone is the only field in that row. Its value is a signed fleet.DNSZone, and its stamp is that zone's serial.
const SignedZone Field = 0
