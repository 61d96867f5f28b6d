package admission

// Pressure is the share that is taken of an exit's memory floors or its descriptors, whichever is scarcer.
type Pressure float64

// As floors run out, those who ask for most are refused first. Each of these is
// the pressure at which one kind of request stops being granted.
const (
	LargeWindows Pressure = 0.25 // for the floors to stand behind a window that is larger than usual
	StayWide     Pressure = 0.50 // for an idle stream to stay wide, and a silent flow to stay open
	Widen        Pressure = 0.65 // for a stream to widen without a loan
	ManySockets  Pressure = 0.70 // from an account that has Many
	NewSessions  Pressure = 0.90
	Takeovers    Pressure = 0.92 // but for a few at a time, which are passed on to other exits
	Newcomers    Pressure = 0.94 // for the first socket of a session that has just come
	SomeSockets  Pressure = 0.96 // from an account that has some, and for a session that has been offered a place
	Full         Pressure = 1.00 // an account's first sockets
)

// An account's streams and flows count as Many, or as some, from these numbers.
const Many, some = 32, 4

// AdmitsSocket reports whether an account that has so many streams and flows may
// have one more, at an exit that would have room for limit if there were nothing else.
func (p Pressure) AdmitsSocket(has int, limit int64) bool {
	switch {
	case has >= Many:
		// It leaves half as much as it takes, for the next that needs many.
		return p+Pressure(has)/Pressure(2*limit) < ManySockets
	case has >= some:
		return p < SomeSockets
	default:
		return p < Full
	}
}

// wideShare of the floors may go to the wide streams of an account that has Many.
const wideShare Pressure = 0.125

// Widens reports whether the floors pay for a stream to be wide, in a session that has so many, of an
// account whose wide streams add so much pressure. One that has Many is left room to open more.
func (p Pressure) Widens(has int, wide Pressure, limit int64) bool {
	if has >= Many {
		return wide < wideShare && p+Pressure(has)/Pressure(limit) < StayWide
	}
	return p < Widen
}
