package check

import "larchway.example/larchway/internal/lab/history"

// checkDestinations judges what the destinations' records show by themselves.
func (k *Checker) checkDestinations(j *judge) {
	j.count(p3Once, len(k.dests))
	for _, r := range k.repeats {
		j.fail(p3Once, []record{k.dests[r.Stream.ID], r}, "stream %d reached a destination twice", r.Stream.ID)
		checkAlone(j, r)
	}
	for _, r := range k.dests {
		checkAlone(j, r)
	}
	for _, r := range k.strays {
		if r.Stream != nil {
			checkAlone(j, r)
		} else {
			checkDatagrams(j, r)
		}
	}
}

func (c *client) checkStreams(j *judge) {
	for _, r := range c.calls {
		checkDatagrams(j, r)
	}
	for _, app := range c.streams {
		checkAlone(j, app)
		if dest, ok := c.dests[app.Stream.ID]; ok {
			checkDirection(j, app, dest)
			checkDirection(j, dest, app)
		}
	}
}

// checkAlone judges one side's account of a stream without the other's.
func checkAlone(j *judge, r record) {
	s := r.Stream
	j.count(p1Prefix, 1)
	if s.WrongAt != nil {
		j.fail(p1Prefix, []record{r}, "the %s read a wrong byte at offset %d", who(s), *s.WrongAt)
	}
	if s.Short && s.ReadEnd == history.FIN {
		j.fail(p1Reset, []record{r}, "the %s read a clean EOF at offset %d, with more still due", who(s), s.Read)
	}
}

// checkDirection compares what one side wrote with what the other read.
func checkDirection(j *judge, writer, reader record) {
	w, r := writer.Stream, reader.Stream
	both := []record{writer, reader}
	if r.Read > w.Wrote && r.WrongAt == nil {
		j.fail(p1Prefix, both, "the %s read %d bytes, but only %d were written", who(r), r.Read, w.Wrote)
	}
	switch {
	case w.WriteEnd != history.FIN:
		j.count(p1Reset, 1)
		if r.ReadEnd == history.FIN && !r.Short {
			j.fail(p1Reset, both, "the %s read a clean EOF, but the %s never closed cleanly", who(r), who(w))
		}
	case r.ReadEnd == history.FIN:
		j.count(p1Whole, 1)
		if r.Read < w.Wrote {
			j.fail(p1Whole, both, "the %s read a clean EOF after %d of %d bytes", who(r), r.Read, w.Wrote)
		}
	}
}

func who(s *history.Stream) string {
	if s.Side == history.App {
		return "application"
	}
	return "destination"
}

func checkDatagrams(j *judge, r record) {
	d := r.Datagrams
	j.count(p1Datagrams, int(d.Received))
	if d.Duplicates+d.Wrong > 0 {
		j.fail(p1Datagrams, []record{r}, "%d datagrams came twice and %d were damaged", d.Duplicates, d.Wrong)
	}
	if d.Foreign > 0 {
		j.fail(p1Datagrams, []record{r}, "%d datagrams were somebody else's, the last of them of flow %d", d.Foreign, d.ForeignID)
	}
}
