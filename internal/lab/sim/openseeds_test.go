package sim

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// Each of these bugs, open or fixed, takes several faults at once, or a long run of losses. A sweep found its seed.

func TestAFailoverNeedsNoDialThoughTheStandbyFallsSilentToo(t *testing.T) {
	t.Parallel()
	rerun(t, "failover", 591001944)
}

func TestAFailoverNeedsNoDialThoughThePrimaryDiesBehindAPartition(t *testing.T) {
	t.Parallel()
	testkit.KnownLimit(t, testkit.MissedGoal, "a client that is about to dial round a partition does so although its primary has just died")
	breaches{clauses: `P3.no-dial`, runs: 1, each: 2}.judgeSeeds(t, "chaos", 591000285)
}

func TestAWayToThePrimaryIsFoundSoonThoughTheStandbyIsCutOffToo(t *testing.T) {
	t.Parallel()
	rerun(t, "failover", 591001342)
}

func TestAPrimaryThatOneRelayStillReachesKeepsItsSession(t *testing.T) {
	t.Parallel()
	testkit.KnownLimit(t, testkit.MissedGoal, "a session can leave a primary that is cut off from its standby and from only some of its relays")
	breaches{clauses: `P3.needed`, runs: 1, each: 2}.judgeSeeds(t, "chaos", 591001723)
}

func TestTheEventsShowThatAStreamWasLostWithADrainingSession(t *testing.T) {
	t.Parallel()
	rerun(t, "chaos", 591000324)
}

func TestASessionSoonResumesOnANewCarrierAtHeavyLoss(t *testing.T) {
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "at 30% loss, a session can take over 5 s to resume on a new carrier")
	breaches{clauses: `P4.progress`, runs: 1, each: 2, stall: 30 * second}.judgeSeeds(t, "weather", 591000133)
}

func TestNewStreamsMoveThoughANewSessionsExitRestartsBesideASilentOne(t *testing.T) {
	t.Parallel()
	rerun(t, "failover", 592002182)
}

func TestStreamsSoonMoveThoughEveryDetourFreezes(t *testing.T) {
	t.Parallel()
	rerun(t, "failover", 730000213)
	rerun(t, "failover", 910069) // there is one, and it could be dialled again
}

func TestAFailoverNeedsNoDialThoughTheCopyMovesMeanwhile(t *testing.T) {
	t.Parallel()
	rerun(t, "failover", 910000010)
}

func TestTheCheckerKnowsACarrierThatWasDialledWhileItsRelayWasDown(t *testing.T) {
	t.Parallel()
	rerun(t, "chaos", 5300446)
}

func TestTheCheckerSeesAThawThatNoOtherRecordFollows(t *testing.T) {
	t.Parallel()
	rerun(t, "censor", 910303)
}
