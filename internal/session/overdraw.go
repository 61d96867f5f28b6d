package session

// Overdraw makes the next Write take n bytes whatever the room. It is for a driver
// that gives up as much memory of its own.
func (st *Stream) Overdraw(n int) { st.granted = max(st.granted, n) }
