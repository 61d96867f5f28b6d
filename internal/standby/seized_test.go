package standby

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestAnExitThatTheClientNeverChoseCannotEndItsSession(t *testing.T) {
	testkit.KnownIssue(t, "a seized exit that is not yet retired can end the sessions whose ids it knows")
	w := protected(t)
	w.deliver(envelope{2, 0, Message{Kind: Fence, Session: id, Epoch: 2}})
	if w.exits[0].Role() != Primary {
		t.Error("the primary gave up on another exit's bare word")
	}
}
