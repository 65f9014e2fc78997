package scheduler

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/memory/decodecost"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A map of many short labels takes up to a hundred times their text. So ledgers send labels encoded, and a call is charged for
// them before they are decoded.

const (
	// includedLabelBytes of each status are paid for by statusBytes, or by the call itself.
	includedLabelBytes = statusBytes * 3 / 4
	// A status that shares its map with another still takes this fraction of that map's cost, to be encoded for the client.
	sharedLabelsFraction = 4
)

// decodeLabels gives each status's sandbox its labels. Those that have the same share one map.
func decodeLabels(ctx context.Context, statuses ...*nodev1.Status) error {
	users := map[string][]*apiv1.Sandbox{}
	for _, status := range statuses {
		if status.Sandbox != nil && len(status.Labels) > 0 {
			users[string(status.Labels)] = append(users[string(status.Labels)], status.Sandbox)
		}
	}
	bytes := 0
	for encoded, sandboxes := range users {
		count, err := decodecost.Proto([]byte(encoded), &ledgerv1.Labels{})
		if err != nil {
			return err
		}
		cost := int(count.Bytes)
		bytes += max(0, cost-includedLabelBytes) + len(sandboxes)*max(0, cost/sharedLabelsFraction-includedLabelBytes)
	}
	if _, err := budget.Take(ctx, bytes); err != nil {
		return err
	}
	for encoded, sandboxes := range users {
		var labels ledgerv1.Labels
		if err := labels.UnmarshalVT([]byte(encoded)); err != nil {
			return err
		}
		for _, sb := range sandboxes {
			sb.Labels = labels.Labels
		}
	}
	return nil
}

// labelled returns a status as the answer to a call.
func labelled(ctx context.Context, status *nodev1.Status) (*apiv1.Sandbox, error) {
	if err := decodeLabels(ctx, status); err != nil {
		return nil, err
	}
	return unwrap(status.Sandbox, status.Error)
}
