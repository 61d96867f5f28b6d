package front

// ReadAheadEvery lets tests shorten the wait.
var ReadAheadEvery = &readAheadEvery

var KeepWindowMoving = (*Conn).keepWindowMoving
