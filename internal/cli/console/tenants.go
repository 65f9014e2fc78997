package console

import (
	"fmt"
	"strings"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Tenants shows each one's settings and use.
func (c Console) Tenants(tenants []*apiv1.Tenant) {
	table(c, tenants, "TENANT SHARE SANDBOXES CPU-MILLIS MEMORY-MIB CREATES/S EXITS/S CAP RESERVE TOKENS ISOLATION", func(t *apiv1.Tenant) []any {
		return []any{
			t.Name, t.Share, t.Held.GetSlots(), t.Held.GetCpuMillis(), t.Held.GetMemoryMib(),
			fmt.Sprintf("%.1f", t.CreatesPerS), fmt.Sprintf("%.1f", t.ExitsPerS), amounts(t.Cap), amounts(t.Reserve), t.Tokens, t.Isolation,
		}
	})
}

// amounts has the form that --cap takes.
func amounts(r *apiv1.Resources) string {
	var parts []string
	values := []int64{r.GetSlots(), r.GetCpuMillis(), r.GetMemoryMib()}
	for i, name := range []string{"sandboxes", "cpu-millis", "memory-mib"} {
		if values[i] != 0 {
			parts = append(parts, fmt.Sprintf("%s=%d", name, values[i]))
		}
	}
	return strings.Join(parts, ",")
}
