package daemon

// shutDownWrite does nothing on this system, whose standard files are not sockets.
func shutDownWrite(uintptr) {}
