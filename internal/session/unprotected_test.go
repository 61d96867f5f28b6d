package session

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/session/budget"
	"larchway.example/larchway/internal/session/wire"
)

func TestAnExitThatIsShortOfMemoryKeepsNoFinishedStreamForAMissingStandby(t *testing.T) {
	s := New(0, Config{Role: Exit, Pool: budget.NewPool(roomyPool), FirstStream: 1})
	testkit.Check(t, s.handleOpen(wire.Open{Stream: 1, Credit: initialCredit}))
	testkit.Check(t, s.handleData(wire.Data{Stream: 1, End: true}))
	st := s.streams[1]
	st.CloseWrite(0)
	st.addData(&draft{bytes: make([]byte, 0, MaxPacket), limit: MaxPacket})
	testkit.Check(t, s.handleWindow(wire.Window{Stream: 1, Version: 1, Confirmed: 1}))
	st.Finish(0)
	s.signalDelivered(&st.window.signal, st.window.signal.version)
	for _, missing := range []bool{false, true} {
		s.SetUnprotected(0, missing)
		if s.CloseWhole(0); (st.cut != nil) != missing {
			t.Errorf("the standby is missing: %v; the stream is closed: %v", missing, !missing)
		}
	}
}

func TestAnExitWithNoStandbySaysWhatADestinationHasTakenOfAWholeUpload(t *testing.T) {
	s := New(0, Config{Role: Exit, Pool: budget.NewPool(roomyPool), FirstStream: 1})
	s.SetUnprotected(0, true)
	testkit.Check(t, s.handleOpen(wire.Open{Stream: 1, Credit: initialCredit}))
	testkit.Check(t, s.handleData(wire.Data{Stream: 1, Bytes: []byte("upload")}))
	st := s.streams[1]
	st.Taken(2)
	if s.TellTaken(0); s.TellTaken(0) || st.windowFrame().Credit >= takenCredit {
		t.Error("an upload that goes on has no limit")
	}
	testkit.Check(t, s.handleData(wire.Data{Stream: 1, Offset: 6, End: true}))
	if s.TellTaken(0) {
		t.Error("an upload that has just come costs a frame")
	}
	for _, offset := range []uint64{2, 4} {
		st.Taken(offset)
		if due, f := s.TellTaken(0) && st.window.willTell(), st.windowFrame(); !due || f.Credit != takenCredit+offset || f.Confirmed != 0 {
			t.Errorf("with %d bytes taken, a frame is due: %v; it is %+v", offset, due, f)
		}
		if s.TellTaken(0) {
			t.Errorf("%d bytes are stated twice", offset)
		}
	}
}

func TestAClientDoesNotTakeAnEarlierReleasesSilenceForAStall(t *testing.T) {
	s := New(0, Config{Role: Client, Pool: budget.NewPool(roomyPool), FirstStream: 1})
	s.SetUnprotected(0, true)
	st := s.newStream()
	testkit.Must(st.Write(0, []byte("upload")))
	st.CloseWrite(0)
	st.receipted(0, 7)
	if _, known := st.Headway(); known {
		t.Error("it would give up an upload that its destination may be reading")
	}
}
