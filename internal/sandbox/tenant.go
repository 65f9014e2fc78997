package sandbox

import (
	"cmp"
	"strconv"
	"strings"
)

// Inside the cluster, a tenant's run is named TENANT~RUN, which scopes its keys, its feed and its lists. The default tenant's
// name is empty there, and its runs have no prefix. No name that a client gives can hold the mark.
const tenantMark = "~"

// A tenant whose name may have been a removed one's is NAME.VERSION inside the cluster, and so gets nothing that the other left.
// No name that an operator gives can hold this mark.
const versionMark = "."

// MaxTenantBytes bounds the name that an operator gives a tenant.
const MaxTenantBytes = 32

// DefaultTenant is what people call the tenant whose name is empty inside the cluster.
const DefaultTenant = "default"

// TenantNamed returns what a tenant is called inside the cluster, but for any version.
func TenantNamed(name string) string {
	if name == DefaultTenant {
		return ""
	}
	return name
}

// TenantAddedIn returns a name inside the cluster that no tenant had before a version of the map.
func TenantAddedIn(name string, version uint64) string {
	return name + versionMark + strconv.FormatUint(version, 36)
}

// NameOfTenant returns what people call a tenant.
func NameOfTenant(tenant string) string {
	name, _, _ := strings.Cut(tenant, versionMark)
	return cmp.Or(name, DefaultTenant)
}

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

// NameOfRun returns what its tenant calls a run.
func NameOfRun(scoped string) string {
	_, run := Unscoped(scoped)
	return run
}

// AllRunsOf stands, in a cancellation, for every run of a tenant that has been removed. No run has this name.
func AllRunsOf(tenant string) string { return tenant + tenantMark }
