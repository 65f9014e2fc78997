package check_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

// burst has four sandboxes on two hosts, which first answer after 2, 3, 4 and 5 s, and again later. It returns the last one's commands.
func burst() (s *story, first, second *history.Exec, secondsProcess *history.Proc) {
	s = newStory()
	s.meta.Expect = history.Expect{AnsweredWithinS: 12, MinAnswers: 2}
	for _, r := range s.records {
		if n, isNode := r.(*history.Node); isNode {
			n.Host = map[string]string{"w0": "a", "w1": "a", "w2": "b", "w3": "b"}[n.Name]
		}
	}
	for i, worker := range s.watch.Workers {
		l := s.run(worker, 10, 100)
		first, _ = l.exec(0, 11+float64(i))
		second, secondsProcess = l.exec(1, 80)
	}
	return s, first, second, secondsProcess
}

func TestFirstAnswersAreTimedFromWhenTheirCreatesWereDue(t *testing.T) {
	s, _, _, _ := burst()
	verdict := s.judge(t)
	require.Empty(t, verdict.Violations)
	var hosts []string
	var figures []float64
	for _, a := range verdict.Figures.FirstAnswers {
		hosts, figures = append(hosts, a.Host), append(figures, float64(a.Sandboxes), a.P50Ms, a.MaxMs)
	}
	require.Equal(t, []string{"a", "b", "all"}, hosts)
	require.InEpsilonSlice(t, []float64{2, 2010, 3010, 2, 4010, 5010, 4, 3010, 5010}, figures, 0.011)
}

func TestABurstFailsByItsSlowestSandbox(t *testing.T) {
	s, first, _, _ := burst()
	first.Returned = at(22.1)
	require.Equal(t, []string{"expect"}, s.judge(t).Broken(), "one answered late")

	s, _, second, process := burst()
	s.drop(second, process)
	require.Equal(t, []string{"expect"}, s.judge(t).Broken(), "one answered only once")

	s, _, _, _ = burst()
	s.refuse(10)
	verdict := s.judge(t)
	require.Contains(t, verdict.Broken(), "expect", "one was refused")
	require.Greater(t, verdict.Figures.FirstAnswers[2].MaxMs, 3e6)
}
