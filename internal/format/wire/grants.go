package wire

const (
	// AllTenants is the tenant of the grant for all of them, which the docs write as *. No event has it.
	AllTenants = ""
	// MaxGrantBytes limits the grants of a host, as GrantBytes counts them. One that needs more asks
	// for all tenants. It is about 16,000 with short names.
	MaxGrantBytes = 2 << 20
)

// GrantBytes is about the memory that a host needs for a grant.
func GrantBytes(tenant string) int { return 112 + len(tenant) }
