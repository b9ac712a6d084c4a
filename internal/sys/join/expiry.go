package join

import "github.com/prometheus/client_golang/prometheus"

var tokenExpiry = prometheus.NewDesc("plimsoll_join_token_expiry_timestamp_seconds", "When the token in --join-token-file expires.", []string{"prefix"}, nil)

// TokenExpiry is a prometheus.Collector of the expiry of the token in a file. A signer knows only the tokens that hosts
// have just used, so it is the hosts that can warn before a token expires. A file with no token gives no sample.
type TokenExpiry struct{ File string }

// Describe implements prometheus.Collector.
func (TokenExpiry) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- tokenExpiry }

// Collect implements prometheus.Collector.
func (e TokenExpiry) Collect(samples chan<- prometheus.Metric) {
	if token, err := ReadToken(e.File); err == nil {
		samples <- prometheus.MustNewConstMetric(tokenExpiry, prometheus.GaugeValue, float64(token.Expires.Unix()), token.Prefix)
	}
}
