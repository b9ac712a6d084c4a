package entry

// Hosts lists those whose tables are kept.
func (t *Tables) Hosts() (hosts []string) {
	for _, o := range t.open {
		hosts = append(hosts, o.host)
	}
	return hosts
}
