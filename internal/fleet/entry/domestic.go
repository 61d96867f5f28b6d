package entry

// Domestic is the table of the operator's list of domestic sites. Its one row has the key 0.
const Domestic Table = 14

// SignedList is the only field in that row. Its value is a signed fleet.DomesticList, and its stamp is that list's serial.
const SignedList Field = 0
