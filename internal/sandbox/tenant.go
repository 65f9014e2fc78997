package sandbox

import (
	"cmp"
	"strings"
)

// Inside the cluster, a tenant's run is named TENANT~RUN, which scopes its keys, its feed and its lists. The default tenant's
// name is empty there, and its runs have no prefix. No name that a client gives can hold the mark.
const tenantMark = "~"

// MaxTenantBytes bounds a tenant's name, and MaxScopedRunBytes a run's name inside the cluster.
const (
	MaxTenantBytes    = 32
	MaxScopedRunBytes = MaxTenantBytes + len(tenantMark) + MaxNameBytes
)

// DefaultTenant is what people call the tenant whose name is empty inside the cluster.
const DefaultTenant = "default"

// TenantNamed returns what a tenant is called inside the cluster.
func TenantNamed(name string) string {
	if name == DefaultTenant {
		return ""
	}
	return name
}

// NameOfTenant is the inverse of TenantNamed.
func NameOfTenant(tenant string) string { return cmp.Or(tenant, DefaultTenant) }

// Scoped returns what a tenant's run is called inside the cluster. A run that holds the mark stays the tenant's, and CheckRun refuses it.
func Scoped(tenant, run string) string {
	if tenant == "" && !strings.Contains(run, tenantMark) {
		return run
	}
	return tenant + tenantMark + run
}

// Unscoped is the inverse of Scoped.
func Unscoped(scoped string) (tenant, run string) {
	if tenant, run, found := strings.Cut(scoped, tenantMark); found {
		return tenant, run
	}
	return "", scoped
}

// TenantOf returns the tenant of a run that is named as inside the cluster. It is empty for the default tenant.
func TenantOf(run string) string {
	tenant, _ := Unscoped(run)
	return tenant
}
