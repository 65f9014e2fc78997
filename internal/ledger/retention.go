package ledger

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/state"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

const checkRetentionsEvery = time.Second

// checkRetentions makes the change of retentions that an operator has asked for, once. It then logs an error whenever
// the cell's become other than this replica's flags. Refusing to run could cost the cell its quorum.
func (l *ledger) checkRetentions(ctx context.Context) {
	cfg := l.cfg.stateConfig()
	flags := [2]time.Duration{cfg.Retention, cfg.ResultRetention}
	reported, toReplace := flags, l.cfg.ReplacedRetention != 0 || l.cfg.ReplacedResultRetention != 0
	for range l.env.Ticks(ctx, checkRetentionsEvery) {
		if _, ok := l.log.Leader(); !ok || !peek(l, (*state.State).HasHeardFlags) {
			continue
		}
		if toReplace {
			change := peek(l, func(s *state.State) *ledgerv1.Command {
				return s.ReplaceRetentions(l.cfg.ReplacedRetention, l.cfg.ReplacedResultRetention)
			})
			if l.append(ctx, []*ledgerv1.Command{change}) != nil {
				continue
			}
			toReplace = false
		}
		cell := peek(l, func(s *state.State) [2]time.Duration { return [2]time.Duration{s.Retention(), s.ResultRetention()} })
		if cell != reported && cell != flags {
			l.cfg.Logger.Error("this replica's retention flags are ignored, since the cell has others; --replace-retention and --replace-result-retention change those",
				"retention", cell[0], "retention_flag", flags[0], "result_retention", cell[1], "result_retention_flag", flags[1])
		}
		reported = cell
	}
}
