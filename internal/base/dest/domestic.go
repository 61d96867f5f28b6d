package dest

import (
	"strconv"
	"strings"
)

// A stream to port 0 of SERIAL.domestic.invalid asks the exit for the operator's list of domestic sites. The exit
// sends the signed list if its serial is higher, and then its end. An earlier release takes the stream for a look-up.
const domesticSuffix = ".domestic.invalid"

// DomesticAfter returns the destination that asks for a list later than the one with this serial.
func DomesticAfter(serial uint64) Addr {
	return Addr{Name: strconv.FormatUint(serial, 10) + domesticSuffix}
}

// AsksForDomestic undoes DomesticAfter.
func (a Addr) AsksForDomestic() (after uint64, ok bool) {
	number, ok := strings.CutSuffix(a.Name, domesticSuffix)
	if !ok || a.Port != 0 {
		return 0, false
	}
	after, err := strconv.ParseUint(number, 10, 64)
	return after, err == nil
}
