package cell

// HostPage is the reply of /v1/hosts.
type HostPage struct {
	Hosts []Host `json:"hosts"`
	// Next is the value of after that asks for the next page. It is empty on the last.
	Next string `json:"next,omitzero"`
	// Counts is for the whole cell. It comes only with limit, after, state or prefix.
	Counts *HostCounts `json:"counts,omitzero"`
}

// HostCounts counts producers by their state.
type HostCounts struct {
	Live    int `json:"live"`
	Fenced  int `json:"fenced"`
	Retired int `json:"retired"`
	Lost    int `json:"lost"`
	Dropped int `json:"dropped"`
}
